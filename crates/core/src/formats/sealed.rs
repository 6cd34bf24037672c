//! The envelope of a job's small records: JSON that a person can read, with a version and a
//! checksum.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::{Damage, RECORD_FORMAT};
use crate::safeguard::Safeguard;

#[derive(Serialize, Deserialize)]
struct Envelope<'a> {
    format: u64,
    crc32: u32,
    #[serde(borrow)]
    record: &'a RawValue,
}

/// The bytes to store for `record`.
pub fn seal(record: &impl Serialize) -> Vec<u8> {
    let record = serde_json::value::to_raw_value(record).expect("stored types serialize");
    let envelope = Envelope {
        format: RECORD_FORMAT.into(),
        crc32: crc32fast::hash(record.get().as_bytes()),
        record: &record,
    };
    serde_json::to_vec(&envelope).expect("an envelope serializes")
}

/// The record that was sealed into `bytes`.
pub fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Damage> {
    let Envelope {
        format,
        crc32,
        record,
    } = serde_json::from_slice(bytes).map_err(Damage::new)?;
    Damage::check_format(format, RECORD_FORMAT)?;
    Damage::unless(
        crc32fast::hash(record.get().as_bytes()) == crc32 || Safeguard::RecordChecksum.is_removed(),
        "it fails its checksum",
    )?;
    serde_json::from_str(record.get()).map_err(Damage::new)
}
