//! Measuring a worker's processor, with work whose cost the planner has a figure for.

use std::hint::black_box;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use skysort_core::formats::compression::Compressor;
use skysort_core::formats::frame::Codec;
use skysort_core::platform::PROCESSOR_BYTES;
use skysort_core::processor::GAUGE_S;
use skysort_core::records::{Generator, Keys, Layout};

/// Clicks are compressed in blocks as an intermediate's are, from more than a core's cache holds.
const CODEC: Codec = Codec::Zstd;
const SAMPLE_BYTES: usize = 4_000_000;
const BLOCK_BYTES: usize = 100_000;
/// A worker's work keeps no more threads busy.
const MOST_THREADS: u64 = 4;

pub(super) struct Processor {
    /// The processor seconds that the worker gets in a second.
    pub share: f64,
    /// The work that it does in one of those, where the planner's own figure is 1.
    pub speed: f64,
}

/// Computes for `time`, on as many threads as Lambda's rule gives `memory_bytes` processors.
pub(super) async fn measure(memory_bytes: u64, time: Duration) -> Processor {
    let threads = memory_bytes
        .div_ceil(PROCESSOR_BYTES)
        .clamp(1, MOST_THREADS);
    let spawn = |_| tokio::task::spawn_blocking(move || compress(time));
    let results = join_all((0..threads).map(spawn)).await.into_iter();
    let results = Vec::from_iter(results.map(|it| it.expect("compressing does not panic")));
    Processor {
        share: results.iter().map(|it| it.share).sum(),
        speed: results.iter().map(|it| it.speed).sum::<f64>() / threads as f64,
    }
}

fn compress(time: Duration) -> Processor {
    let layout = Layout::default();
    let generator = Generator {
        keys: Keys::Clickstream,
        seed: 0,
        records: layout.count(SAMPLE_BYTES as u64),
    };
    let mut sample = vec![0; SAMPLE_BYTES];
    generator.fill(&layout, 0, &mut sample);
    let mut compressor = Compressor::new(CODEC);
    let (started, cpu_before, mut bytes) = (Instant::now(), thread_time(), 0);
    for block in sample.chunks(BLOCK_BYTES).cycle() {
        black_box(compressor.compress(block));
        bytes += block.len();
        if started.elapsed() >= time {
            break;
        }
    }
    let cpu_s = (thread_time() - cpu_before).as_secs_f64().max(1e-6);
    Processor {
        share: cpu_s / started.elapsed().as_secs_f64(),
        speed: GAUGE_S * bytes as f64 / 1e9 / cpu_s,
    }
}

fn thread_time() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.try_into().unwrap_or_default()
}
