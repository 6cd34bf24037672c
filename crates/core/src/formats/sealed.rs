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
        crc32: checksum(RECORD_FORMAT.into(), &record),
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
        checksum(format, record) == crc32 || Safeguard::RecordChecksum.is_removed(),
        "it fails its checksum",
    )?;
    serde_json::from_str(record.get()).map_err(Damage::new)
}

/// From format 3 it covers the format too, which one flipped bit could turn into an earlier one.
fn checksum(format: u64, record: &RawValue) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(format.saturating_sub(2) as u32);
    hasher.update(record.get().as_bytes());
    hasher.finalize()
}
