//! Compressing a file of Avro, which the library for Iceberg writes plain.

use std::io::Read;

use apache_avro::types::Value;
use apache_avro::{Codec, DeflateSettings, Schema, from_avro_datum, to_avro_datum};
use iceberg::{Error, ErrorKind, Result};

/// The library's blocks have 16 kB, which is too few entries to compress well.
const JOINED_BLOCKS: usize = 64;

/// The `plain` file with the same header and records, in the codec that all readers have.
pub fn deflate(mut plain: &[u8]) -> Result<Vec<u8>> {
    let codec = Codec::Deflate(DeflateSettings::default());
    let unexpected = || Error::new(ErrorKind::Unexpected, "a new manifest is not Avro");
    let (mut magic, mut marker, of_header) = ([0; 4], [0; 16], Schema::map(Schema::Bytes));
    plain.read_exact(&mut magic)?;
    let Value::Map(mut header) = from_avro_datum(&of_header, &mut plain, None)? else {
        return Err(unexpected());
    };
    header.insert("avro.codec".to_owned(), codec.into());
    plain.read_exact(&mut marker)?;
    let mut blocks = Vec::new();
    while !plain.is_empty() {
        let count = from_avro_datum(&Schema::Long, &mut plain, None)?;
        let records = from_avro_datum(&Schema::Bytes, &mut plain, None)?;
        let (Value::Long(count), Value::Bytes(records)) = (count, records) else {
            return Err(unexpected());
        };
        blocks.push((count, records));
        plain.read_exact(&mut marker)?;
    }
    let mut file = [
        &magic[..],
        &to_avro_datum(&of_header, Value::Map(header))?,
        &marker,
    ]
    .concat();
    for joined in blocks.chunks(JOINED_BLOCKS) {
        let count: i64 = joined.iter().map(|it| it.0).sum();
        let mut records = Vec::from_iter(joined.iter().flat_map(|it| &it.1).copied());
        codec.compress(&mut records)?;
        file.extend(to_avro_datum(&Schema::Long, count)?);
        file.extend(to_avro_datum(&Schema::Bytes, Value::Bytes(records))?);
        file.extend(marker);
    }
    Ok(file)
}
