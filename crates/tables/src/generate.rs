//! Files of test data, which hold the clicks of a [`Generator`].

use std::io::Write;

use skysort_core::records::{Generator, Keys, Totals};
use skysort_core::table::{Compression, Dialect, Format, Profile, Table};

use crate::{Converter, Encoder, Error, Profiler, merge_profiles};

/// The table whose result is a file of clicks in `format`. It has no keys, since the file has no
/// order.
pub fn clicks_table(format: Format, compression: Compression) -> Table {
    let text_format = match format {
        Format::Parquet => Format::Csv,
        text => text,
    };
    let separator = match text_format {
        Format::Csv => Some(','),
        Format::Tsv => Some('\t'),
        _ => None,
    };
    Table::new(text_format).with(|it| {
        it.dialect = separator.map(|separator| Dialect {
            separator,
            header: Some(Generator::CLICK_COLUMNS.join(&separator.to_string())),
            names: Generator::CLICK_COLUMNS.map(str::to_owned).into(),
            ..Dialect::default()
        });
        it.output = format;
        it.compression = compression;
    })
}

/// Writes the clicks with these `numbers` to `out`, as one file of a [`clicks_table`].
pub fn write_clicks(
    generator: &Generator,
    numbers: impl Iterator<Item = u64>,
    table: &Table,
    memory_bytes: u64,
    out: impl Write + Send,
) -> Result<Totals, Error> {
    let profile = clicks_profile(table);
    let mut converter = Converter::new(table, profile.as_ref())?;
    let mut encoder = Encoder::new(table, profile.as_ref(), memory_bytes, out)?;
    let mut totals = Totals::default();
    let mut line = Vec::new();
    for number in numbers {
        line.clear();
        generator.write_click(table.format, number, &mut line);
        let payload = converter.convert(&line)?.unwrap_or(&line);
        totals += Totals::of(payload);
        encoder.push(payload)?;
    }
    encoder.finish()?;
    Ok(totals)
}

/// The types of the columns of a [`clicks_table`], if it is Parquet. They come from a fixed sample, so that all
/// files agree.
pub fn clicks_profile(table: &Table) -> Option<Profile> {
    if table.output != Format::Parquet {
        return None;
    }
    let sample = Generator {
        keys: Keys::Uniform,
        seed: 0,
        records: 1000,
    };
    let mut profiler = Profiler::new(table);
    for number in 0..sample.records {
        let mut line = Vec::new();
        sample.write_click(table.format, number, &mut line);
        profiler.add(&line).expect("a click is well formed");
    }
    Some(merge_profiles(table, &[&profiler.take()]).expect("one profile agrees with itself"))
}
