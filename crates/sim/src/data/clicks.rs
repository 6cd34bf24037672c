//! A table of `gen`'s clicks, sorted by user and time.
//!
//! One stretch of real rows goes through the product's own decoders, encoders and codecs. That
//! gives every size that the model needs. A file is that stretch over and over, so the driver's
//! survey reads real bytes.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use skysort_core::input::Sample;
use skysort_core::records::{Generator, Layout, Row, RowEstimate, Sorter};
use skysort_core::table::{Compression, Format, KeyRequest, Profile, Request, Table};
use skysort_tables::{self as tables, Converter, Decoder, Encoder, Error, Rows};

use super::footer;

/// The most rows in a stretch. In Parquet it is a row group, and in text more than a survey reads.
const PARQUET_ROWS: u64 = 100_000;
const TEXT_ROWS: u64 = 20_000;
/// Ample for a stretch.
const CODEC_BYTES: u64 = 256 << 20;

/// How clicks are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Clicks {
    /// The format of the input.
    pub format: Format,
    /// The compression of the input, and of a result in the same format.
    pub compression: Compression,
    /// Whether the result is Parquet, whatever the input is.
    pub to_parquet: bool,
}

/// Each file of the input.
pub struct ClickFile {
    pub clicks: Clicks,
    pub rows: u64,
    /// The mean size of a decoded row.
    pub row_bytes: u64,
    /// The mean size of a row in the result.
    pub result_bytes: f64,
    /// How well runs compress.
    pub sample: Sample,
    /// What its rows show of their columns, if the result is Parquet.
    pub profile: Option<Profile>,
    stretch: Bytes,
    stretches: u64,
    footer: Bytes,
}

/// A file that has been decoded.
struct Decoded {
    table: Table,
    rows: Vec<u8>,
    profile: Option<Profile>,
}

impl Clicks {
    /// What the user asks for.
    pub fn request(self) -> Request {
        let key = |name: &str| KeyRequest {
            name: name.to_owned(),
            key_type: None,
            descending: false,
        };
        Request {
            format: Some(self.format),
            keys: vec![key("user_id"), key("ts")],
            to_parquet: self.to_parquet,
            compression: None,
            ..Request::default()
        }
    }

    /// A file of the first `rows` clicks.
    fn write(self, generator: Generator, rows: u64) -> Result<Vec<u8>, Error> {
        let to_parquet = self.format == Format::Parquet;
        let format = if to_parquet { Format::Csv } else { self.format };
        let mut text = match format {
            Format::Csv => Generator::CLICK_COLUMNS.join(",") + "\n",
            Format::Tsv => Generator::CLICK_COLUMNS.join("\t") + "\n",
            _ => String::new(),
        }
        .into_bytes();
        for number in 0..rows {
            generator.write_click(format, number, &mut text);
            text.push(b'\n');
        }
        let request = Request {
            format: Some(format),
            to_parquet,
            compression: Some(self.compression),
            ..self.request()
        };
        let decoded = Decoded::new(&request, text.into())?;
        decoded.encode(&decoded.rows)
    }
}

impl ClickFile {
    /// A file of `rows` of the `generator`'s clicks, less what does not fill a stretch.
    pub fn new(clicks: Clicks, generator: Generator, rows: u64) -> Self {
        Self::measure(clicks, generator, rows).expect("the product reads and writes its own clicks")
    }

    pub fn bytes(&self) -> u64 {
        self.body_bytes() + self.footer.len() as u64
    }

    pub fn read(&self, range: Range<u64>) -> Bytes {
        let byte = |at: u64| match at.checked_sub(self.body_bytes()) {
            Some(at) => self.footer[at as usize],
            None => self.stretch[at as usize % self.stretch.len()],
        };
        range.map(byte).collect()
    }

    /// Whether several splits can share it.
    pub fn is_divisible(&self) -> bool {
        self.clicks.format == Format::Parquet || self.clicks.compression == Compression::None
    }

    pub fn rows_before(&self, offset: u64) -> u64 {
        (u128::from(self.rows) * u128::from(offset) / u128::from(self.bytes())) as u64
    }

    fn body_bytes(&self) -> u64 {
        self.stretches * self.stretch.len() as u64
    }

    fn measure(clicks: Clicks, generator: Generator, rows: u64) -> Result<Self, Error> {
        let is_parquet = clicks.format == Format::Parquet;
        let stretches = rows.div_ceil(if is_parquet { PARQUET_ROWS } else { TEXT_ROWS });
        let rows = rows / stretches;
        let file = Bytes::from(clicks.write(generator, rows)?);
        let decoded = Decoded::new(&clicks.request(), file.clone())?;

        let layout = Layout::from(RowEstimate::default());
        let mut sorted = vec![0; decoded.rows.len()];
        Sorter::new(layout).sort(&decoded.rows).fill(&mut sorted);
        let row_bytes = sorted.len() as u64 / rows;
        let block = Row::all(&sorted).take((Sample::BLOCK_BYTES / row_bytes) as usize);
        let block = sorted[..block.map(|row| row.bytes()).sum()].to_vec();
        let (stretch, footer) = match is_parquet {
            true => footer::repeat(&file, stretches),
            false => (file, Bytes::new()),
        };
        Ok(Self {
            clicks,
            rows: rows * stretches,
            row_bytes,
            result_bytes: decoded.encode(&sorted)?.len() as f64 / rows as f64,
            sample: Sample::new(&layout, &[block]),
            profile: decoded.profile,
            stretch,
            stretches,
            footer,
        })
    }
}

impl Decoded {
    fn new(request: &Request, bytes: Bytes) -> Result<Self, Error> {
        let sample = tables::Sample {
            name: "clicks".to_owned(),
            file_bytes: bytes.len() as u64,
            head: bytes.clone(),
            tail: bytes.clone(),
        };
        let table = tables::infer(request, std::slice::from_ref(&sample))?.table;
        let file: Arc<dyn tables::File> = Arc::new((sample.name, sample.head));
        let mut rows = Vec::new();
        let mut keep = |chunk: &mut Vec<u8>| {
            rows.append(chunk);
            Ok(())
        };
        let mut sink = Rows::new(Sample::BLOCK_BYTES as usize, &mut keep);
        let mut decoder = Decoder::new(&table, CODEC_BYTES);
        decoder.decode(&file, 0..sample.file_bytes, &mut &bytes[..], &mut sink)?;
        sink.flush()?;
        Ok(Self {
            profile: decoder.take_profile(),
            table,
            rows,
        })
    }

    /// A file of the table's result that holds `rows`.
    fn encode(&self, rows: &[u8]) -> Result<Vec<u8>, Error> {
        let profile = self.profile.as_ref();
        let mut converter = Converter::new(&self.table, profile)?;
        let mut encoder = Encoder::new(&self.table, profile, CODEC_BYTES, Vec::new())?;
        for row in Row::all(rows) {
            encoder.push(converter.convert(row.payload)?.unwrap_or(row.payload))?;
        }
        encoder.finish()
    }
}
