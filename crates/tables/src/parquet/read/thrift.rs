//! Taking a footer apart, so that the library can parse one row group at a time. Its form of a
//! column chunk is up to fifteen times the stored one, which is in Thrift's compact form.
//! The library keeps its reader of that form to itself.

use crate::parquet::datum::take_varint;

const BOOLEANS: [u8; 2] = [1, 2];
const LIST: u8 = 9;
const SET: u8 = 10;
const MAP: u8 = 11;
const STRUCT: u8 = 12;
/// The number of the footer's field that lists its row groups.
const ROW_GROUPS: u64 = 4;
/// The start of a footer that has version 1, no rows and a list of one row group.
const BEFORE_ONE_GROUP: [u8; 6] = [0x15, 2, 0x26, 0, 0x10 | LIST, 0x10 | STRUCT];
const STOP: u8 = 0;
/// How deep the library lets an unknown field be.
const MOST_DEPTH: u32 = 64;

/// The footer `thrift` without its row groups, and for each of those a footer that has nothing
/// else. Nothing if it is malformed.
pub(super) fn divide(thrift: &[u8]) -> Option<(Vec<u8>, impl Iterator<Item = Vec<u8>>)> {
    let mut rest = thrift;
    let mut number = 0;
    loop {
        let kind = take_field(&mut rest, &mut number)?;
        match (kind, number) {
            (STOP, _) => return None,
            (LIST, ROW_GROUPS) => break,
            _ => skip_field(&mut rest, kind, 0)?,
        }
    }
    let before = &thrift[..thrift.len() - rest.len()];
    let mut groups = rest;
    skip(&mut rest, LIST, 0)?;
    let (count, kind) = take_list(&mut groups)?;
    let footers = (0..count).map_while(move |_| {
        let start = groups;
        skip(&mut groups, kind, 0)?;
        let group = &start[..start.len() - groups.len()];
        Some([&BEFORE_ONE_GROUP, group, &[STOP]].concat())
    });
    let empty_list = [STRUCT];
    Some(([before, &empty_list, rest].concat(), footers))
}

/// Takes the header of the field after the one with this `number`, and returns its kind.
fn take_field(bytes: &mut &[u8], number: &mut u64) -> Option<u8> {
    let header = *bytes.split_off_first()?;
    *number = match header >> 4 {
        0 if header != STOP => take_varint(bytes)? / 2,
        step => *number + u64::from(step),
    };
    Some(header & 15)
}

/// Takes the header of a list, and returns the number of its elements and their kind.
fn take_list(bytes: &mut &[u8]) -> Option<(u64, u8)> {
    let header = *bytes.split_off_first()?;
    let count = match header >> 4 {
        15 => take_varint(bytes)?,
        count => count.into(),
    };
    Some((count, header & 15))
}

/// A field that is a boolean has its value in its header.
fn skip_field(bytes: &mut &[u8], kind: u8, depth: u32) -> Option<()> {
    match BOOLEANS.contains(&kind) {
        true => Some(()),
        false => skip(bytes, kind, depth),
    }
}

/// Passes over a value of this `kind`, which takes at least one byte.
fn skip(bytes: &mut &[u8], kind: u8, depth: u32) -> Option<()> {
    let depth = (depth < MOST_DEPTH).then_some(depth + 1)?;
    let size = match kind {
        // Booleans and bytes, integers, a double, a string and a UUID.
        1..=3 => 1,
        4..=6 => 1 + bytes.iter().position(|&byte| byte < 0x80)?,
        7 => 8,
        8 => take_varint(bytes)? as usize,
        13 => 16,
        LIST | SET => {
            let (count, kind) = take_list(bytes)?;
            return (0..count).try_for_each(|_| skip(bytes, kind, depth));
        }
        MAP => match take_varint(bytes)? {
            0 => 0,
            count => {
                let kinds = *bytes.split_off_first()?;
                let mut kinds = (0..count).flat_map(|_| [kinds >> 4, kinds & 15]);
                return kinds.try_for_each(|kind| skip(bytes, kind, depth));
            }
        },
        STRUCT => loop {
            match take_field(bytes, &mut 0)? {
                STOP => return Some(()),
                kind => skip_field(bytes, kind, depth)?,
            }
        },
        _ => return None,
    };
    bytes.split_off(..size).map(drop)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow_array::{ArrayRef, RecordBatch, StringArray};
    use parquet::arrow::ArrowWriter;
    use parquet::file::metadata::ParquetMetaDataReader;
    use parquet::file::properties::WriterProperties;
    use rand::prelude::*;

    use crate::parquet::fault::guarded;
    use crate::parquet::read::footer::{Footer, footer_bytes};

    fn file_of_twenty_groups() -> Vec<u8> {
        let names = StringArray::from_iter_values((0..40).map(|row| row.to_string()));
        let batch = RecordBatch::try_from_iter([("name", Arc::new(names) as ArrayRef)]).unwrap();
        let properties = WriterProperties::builder().set_max_row_group_row_count(Some(2));
        let mut writer =
            ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build())).unwrap();
        writer.write(&batch).unwrap();
        writer.into_inner().unwrap()
    }

    #[test]
    fn a_damaged_footer_is_refused_or_read_as_the_library_reads_it_whole() {
        let sound = file_of_twenty_groups();
        let thrift = sound.len() - footer_bytes(&sound).unwrap() as usize..sound.len() - 8;
        let rng = &mut StdRng::seed_from_u64(0);
        let mut compared = 0;
        for _ in 0..5_000 {
            let mut file = sound.clone();
            for _ in 0..rng.random_range(1..4) {
                file[rng.random_range(thrift.clone())] = rng.random();
            }
            let Ok(divided) = Footer::parse(&file, file.len() as u64) else {
                continue;
            };
            // The whole is checked for more, such as its statistics.
            let whole = guarded(|| ParquetMetaDataReader::decode_metadata(&file[thrift.clone()]));
            let Ok(whole) = whole else { continue };
            let groups = whole.row_groups().iter().map(|group| {
                let bytes = group.column(0).compressed_size();
                (group.num_rows() as u64, bytes as u64)
            });
            let found = (divided.groups.iter()).map(|it| (it.rows, it.range.end - it.range.start));
            assert_eq!(Vec::from_iter(found), Vec::from_iter(groups));
            assert_eq!(&divided.file, whole.file_metadata());
            compared += 1;
        }
        assert!(compared > 100, "{compared}");
    }
}
