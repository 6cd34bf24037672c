//! Making sure of a piece that shares its file with other splits.
//!
//! Only the driver can tell that such a piece was misread, and it then has the run replaced. But a file of
//! bad rows may land at any later time, and is part of the result. So none is stored of such a reading.

use skysort_core::input::{CrcKind, Piece};
use skysort_core::task::Stop;

use super::Origin;
use super::check::read_again;
use crate::store::Rereads;
use crate::worker::input_stop;

/// Fails unless another reading of each of the `pieces` gives the CRC-32 that comes with it.
pub(in crate::worker) async fn confirm(
    origin: Origin,
    pieces: Vec<(Piece, u32)>,
) -> Result<(), Stop> {
    for (piece, crc32) in pieces {
        let mut rereads = Rereads::none();
        loop {
            let read = read_again(&origin, &piece, CrcKind::Crc32, piece.range.clone(), |_| {});
            match read.await.map_err(input_stop)? {
                again if again == u64::from(crc32) => break,
                again if rereads.may_mend_soon(again) => {}
                _ => {
                    return Err(Stop::Retry(format!(
                        "{} was misread",
                        origin.url(&piece.path)
                    )));
                }
            }
        }
    }
    Ok(())
}
