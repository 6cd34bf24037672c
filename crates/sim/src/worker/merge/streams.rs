//! Which of a merge's streams the store closes as idle, in spite of the worker's sips.
//!
//! The store sees a stream move only when the worker has emptied the buffers between them. A
//! worker whose merge does not do that for [`SIP_PERIOD`] empties them into spare memory, for as
//! long as it has some. Sizes here are of stored bytes, and times count from any fixed moment.

use std::time::Duration;

use skysort_core::budget::SIP_PERIOD;

/// Sips are taken in rounds this far apart, so that all streams get their share of spare memory.
const ROUND: Duration = Duration::from_secs(1);

/// What decides the life of a stream.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    pub idle_timeout: Duration,
    /// What the buffers hold.
    pub sip_bytes: u64,
    /// What the store's own side of the connection holds, which still arrives after it has closed.
    pub queued_bytes: u64,
    /// The merge reads this much at a time.
    pub block_bytes: u64,
}

/// The streams of one merge.
pub struct Streams {
    terms: Terms,
    streams: Vec<Option<Stream>>,
    /// The most that all sips may hold.
    pub spare_bytes: u64,
    lent_bytes: u64,
    last_round: Duration,
    /// What sips have taken from the link, and what the merge has taken from sips, since the last
    /// [`take_traffic`](Self::take_traffic).
    traffic: Traffic,
}

/// How sips move downloads forward in time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Downloaded ahead of need.
    pub sipped_bytes: u64,
    /// Merged without being downloaded now.
    pub from_backlog_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Stream {
    /// When the store last saw it move.
    moved_at: Duration,
    /// What the merge has used since it last read a block.
    used_bytes: u64,
    /// What has been taken from the buffers since the store saw it move.
    unseen_bytes: u64,
    /// What sips hold.
    backlog_bytes: u64,
    has_missed_a_sip: bool,
    is_closed: bool,
}

impl Streams {
    /// `count` streams that are not open yet.
    pub fn new(terms: Terms, count: usize, spare_bytes: u64, now: Duration) -> Self {
        Self {
            terms,
            streams: vec![None; count],
            spare_bytes,
            lent_bytes: 0,
            last_round: now,
            traffic: Traffic::default(),
        }
    }

    /// Notes that the store began to serve `source` at the time `at`.
    pub fn opened(&mut self, source: usize, at: Duration) {
        let old = self.streams[source].replace(Stream {
            moved_at: at,
            ..Stream::default()
        });
        self.lent_bytes -= old.map_or(0, |old| old.backlog_bytes);
    }

    /// Takes the sips that fall due, and closes the streams that go idle, up to `now`.
    pub fn pass_time(&mut self, now: Duration) {
        while self.last_round + ROUND <= now {
            self.last_round += ROUND;
            for stream in self.streams.iter_mut().flatten() {
                let idle = self.last_round.saturating_sub(stream.moved_at);
                stream.is_closed |= idle >= self.terms.idle_timeout;
                if idle < SIP_PERIOD || stream.is_closed || stream.has_missed_a_sip {
                    continue;
                }
                let sip_bytes = self.terms.sip_bytes.saturating_sub(stream.unseen_bytes);
                if self.lent_bytes + sip_bytes > self.spare_bytes {
                    stream.has_missed_a_sip = true;
                    continue;
                }
                self.lent_bytes += sip_bytes;
                self.traffic.sipped_bytes += sip_bytes;
                stream.backlog_bytes += sip_bytes;
                stream.unseen_bytes = 0;
                stream.moved_at = self.last_round;
            }
        }
    }

    pub fn take_traffic(&mut self) -> Traffic {
        std::mem::take(&mut self.traffic)
    }

    /// Merges `bytes` of `source`. Returns false if it must be opened first.
    pub fn draw(&mut self, source: usize, bytes: u64, now: Duration) -> bool {
        let Some(stream) = &mut self.streams[source] else {
            return false;
        };
        stream.used_bytes += bytes;
        if stream.used_bytes < self.terms.block_bytes {
            return true;
        }
        let read_bytes = std::mem::take(&mut stream.used_bytes);
        let from_backlog = read_bytes.min(stream.backlog_bytes);
        stream.backlog_bytes -= from_backlog;
        self.lent_bytes -= from_backlog;
        self.traffic.from_backlog_bytes += from_backlog;
        stream.unseen_bytes += read_bytes - from_backlog;
        // The worker finds that it is closed only when it has used up what the store had sent.
        let sent_bytes =
            self.terms.sip_bytes + u64::from(stream.is_closed) * self.terms.queued_bytes;
        if stream.unseen_bytes < sent_bytes {
            return true;
        }
        stream.unseen_bytes = 0;
        stream.moved_at = now;
        stream.has_missed_a_sip = false;
        !stream.is_closed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TERMS: Terms = Terms {
        idle_timeout: Duration::from_secs(5),
        sip_bytes: 100,
        queued_bytes: 0,
        block_bytes: 10,
    };

    /// Whether a stream is still open after it has been left alone for `seconds`.
    fn survives(spare_bytes: u64, seconds: u64) -> bool {
        let mut streams = Streams::new(TERMS, 1, spare_bytes, Duration::ZERO);
        streams.opened(0, Duration::ZERO);
        let now = Duration::from_secs(seconds);
        streams.pass_time(now);
        streams.draw(0, 10_000, now)
    }

    #[test]
    fn each_sip_that_fits_in_spare_memory_puts_off_the_closing() {
        assert!(survives(0, 4));
        assert!(!survives(0, 5));
        assert!(survives(200, 8));
        assert!(!survives(200, 9));
    }

    #[test]
    fn sips_come_often_enough_for_a_store_that_closes_streams_after_three_seconds() {
        let terms = Terms {
            idle_timeout: Duration::from_secs(3),
            ..TERMS
        };
        let mut streams = Streams::new(terms, 1, 1000, Duration::ZERO);
        streams.opened(0, Duration::ZERO);
        streams.pass_time(Duration::from_secs(10));
        assert!(streams.draw(0, 10_000, Duration::from_secs(10)));
    }

    #[test]
    fn what_is_sipped_is_not_downloaded_again() {
        let mut streams = Streams::new(TERMS, 1, 1000, Duration::ZERO);
        streams.opened(0, Duration::ZERO);
        streams.pass_time(2 * SIP_PERIOD);
        streams.draw(0, 150, 2 * SIP_PERIOD);
        let expected = Traffic {
            sipped_bytes: 200,
            from_backlog_bytes: 150,
        };
        assert_eq!(streams.take_traffic(), expected);
    }

    #[test]
    fn a_stream_that_is_read_too_slowly_to_empty_its_buffers_is_closed() {
        let is_reopened = |bytes_per_s| {
            let mut streams = Streams::new(TERMS, 1, 0, Duration::ZERO);
            streams.opened(0, Duration::ZERO);
            (1..20).map(Duration::from_secs).any(|now| {
                streams.pass_time(now);
                !streams.draw(0, bytes_per_s, now)
            })
        };
        assert!(is_reopened(10));
        assert!(!is_reopened(50));
    }
}
