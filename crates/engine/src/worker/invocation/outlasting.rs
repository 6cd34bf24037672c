//! Giving up a compressed file as soon as its rate shows that no worker can read it in time.

use std::time::Duration;

use skysort_core::input::Piece;
use skysort_core::records::Layout;
use skysort_core::task::Stop;
use skysort_units as units;
use tokio::time::sleep;

use super::Invocation;

/// A rate is taken over one part in this many of a worker's time, and over no less than a second.
const PERIODS: u32 = 45;
const SHORTEST_PERIOD: Duration = Duration::from_secs(1);
/// A file is given up if it takes this many times a worker's life. One that is nearer may yet be
/// read, since a later attempt does not make again the runs that are stored.
const HOPELESS_LIVES: f64 = 1.25;
/// No file below this size is worth watching.
const LEAST_WATCHED_BYTES: u64 = 1 << 20;

/// A file that a task must read from its start to its end.
pub(super) struct WholeFile {
    url: String,
    /// How much the task reads before it.
    offset: u64,
    bytes: u64,
}

impl Invocation {
    /// Takes in that the task reads these `splits` of the files in `folder`.
    pub(in crate::worker) fn note_splits(&self, folder: &str, splits: &[Vec<Piece>]) {
        if !matches!(self.layout, Layout::Rows { rows } if rows.whole_files) {
            return;
        }
        let (mut files, mut offset) = (Vec::new(), 0);
        for piece in splits.iter().flatten() {
            let bytes = piece.bytes();
            if bytes >= LEAST_WATCHED_BYTES {
                let url = format!("{folder}{}", piece.path);
                files.push(WholeFile { url, offset, bytes });
            }
            offset += bytes;
        }
        self.whole_files.get_or_init(|| files);
    }

    /// Halts the work if a file would outlast a worker's `life`, at the best rate of two periods or more.
    pub(super) async fn watch_whole_files(&self, life: Duration) {
        let period = (life / PERIODS).max(SHORTEST_PERIOD);
        let (mut periods, mut most_bytes) = (0, 0);
        loop {
            let (from, held_up) = (self.meter.record_bytes(), self.stores.traffic().held_up);
            sleep(period).await;
            let to = self.meter.record_bytes();
            let mut files = self.whole_files.get().into_iter().flatten();
            let Some(file) = files.find(|it| it.offset <= from && to < it.offset + it.bytes) else {
                (periods, most_bytes) = (0, 0);
                continue;
            };
            let shows_rate = to > from && self.stores.traffic().held_up < held_up + period / 4;
            periods += u32::from(shows_rate);
            most_bytes = most_bytes.max(to - from);
            let bytes_per_s = most_bytes as f64 / period.as_secs_f64();
            let seconds = file.bytes as f64 / bytes_per_s;
            if periods >= 2 && seconds > HOPELESS_LIVES * life.as_secs_f64() {
                let (url, rate) = (&file.url, units::bytes(bytes_per_s as u64));
                let file = format!("{url} ({seconds:.0} s at {rate} a second)");
                return self.halt(Stop::Outlasted(file));
            }
        }
    }
}
