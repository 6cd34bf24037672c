//! Telling whether an object with another ETag has the bytes that a table took.
//!
//! S3's ETag is the MD5 of the bytes, or after an upload in parts, that of the parts' MD5s and their number.
//! So it changes if the same file is delivered again in another way.

use md5::{Digest, Md5};
use skysort_core::input::InputFile;
use skysort_core::input::taken::Mark;

use crate::store::{END, Location, StoreError, Stores};

const MIB: u64 = 1 << 20;
/// The sizes of the parts that common tools upload.
const PART_MIB: [u64; 7] = [5, 8, 10, 15, 16, 64, 128];
/// Each listing reads such files again, so it reads no more than this.
const MOST_BYTES: u64 = 1 << 30;

/// The comparisons of one listing.
#[derive(Default)]
pub struct Etags {
    read_bytes: u64,
}

impl Etags {
    /// Whether the `file` at `url` is known to have the bytes of `mark`.
    pub async fn is_of(
        &mut self,
        stores: &Stores,
        mark: &Mark,
        (url, file): (&str, &InputFile),
    ) -> Result<bool, StoreError> {
        if mark.bytes != file.bytes || mark.etag == file.etag {
            return Ok(mark.bytes == file.bytes);
        }
        self.read_bytes += file.bytes;
        let location: Option<Location> = url.parse().ok().filter(|_| self.read_bytes <= MOST_BYTES);
        let Some((folder, name)) = location.as_ref().and_then(Location::as_file) else {
            return Ok(false);
        };
        let taken = mark.etag.trim_matches('"');
        let parts = taken.split_once('-').and_then(|it| it.1.parse().ok());
        let total_mib = file.bytes.div_ceil(MIB);
        let sizes = PART_MIB
            .into_iter()
            .filter(|&it| it < total_mib)
            .chain([total_mib]);
        let sizes = sizes.filter(|&it| total_mib.div_ceil(it.max(1)) == parts.unwrap_or(1));
        let mut uploads = Vec::from_iter(sizes.map(|it| (it, Md5::new(), Vec::new())));
        let mut reader = stores
            .open(&folder)
            .open(name, 0..END, Some(&file.etag))
            .await?;
        for read_mib in 1..=total_mib {
            let mut buffer = vec![0; reader.remaining().min(MIB) as usize];
            reader.read_exact(&mut buffer).await?;
            for (part_mib, part, digests) in &mut uploads {
                part.update(&buffer);
                if read_mib % *part_mib == 0 || read_mib == total_mib {
                    digests.extend(part.finalize_reset());
                }
            }
        }
        Ok(uploads.into_iter().any(|(.., digests)| match parts {
            Some(parts) => taken == format!("{}-{parts}", hex::encode(Md5::digest(digests))),
            None => taken == hex::encode(digests),
        }))
    }
}
