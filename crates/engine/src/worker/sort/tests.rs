//! A sorter whose third file is slow.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use serde_json::json;
use skysort_core::formats::frame::Codec;
use skysort_core::input::{InputFile, Waivers};
use skysort_core::names::{JobId, Scratch, Series};
use skysort_core::plan::Blocks;
use skysort_core::task::{Context, Heartbeat, Target, Task, Work};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use super::*;
use crate::store::{Backend, Body, Condition, Download, Fault, Head, Page, Payload, Query, Stores};
use crate::worker::outbox::Upload;

const FILES: u32 = 4;
const FILE_BYTES: u64 = 9_000_000;
const SLOW_FILE: u64 = 2;
const PATIENCE: Duration = Duration::from_secs(60);

/// Files that are named by their numbers. Until the gate is cancelled, the slow one trickles, and never ends.
struct Files(CancellationToken);

struct File {
    number: u64,
    offset: u64,
    gate: CancellationToken,
}

#[async_trait]
impl Body for File {
    async fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.number == SLOW_FILE {
            let pause = match self.offset < FILE_BYTES * 2 / 3 {
                true => Duration::from_micros(2 * buffer.len() as u64),
                false => PATIENCE,
            };
            (self.gate.run_until_cancelled(tokio::time::sleep(pause))).await;
        }
        for byte in buffer.iter_mut() {
            let place = self.number * FILE_BYTES + self.offset;
            *byte = (place.wrapping_pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8;
            self.offset += 1;
        }
        Ok(buffer.len())
    }
}

#[async_trait]
impl Backend for Files {
    async fn get(&self, name: &str, range: Range<u64>, _: Option<&str>) -> Result<Download, Fault> {
        let file = File {
            number: name.parse().unwrap(),
            offset: range.start,
            gate: self.0.clone(),
        };
        Ok(Download {
            over_tls: true,
            ..Download::new(range.end.min(FILE_BYTES), file)
        })
    }

    async fn head(&self, _: &str) -> Result<Head, Fault> {
        Err(Fault::Missing)
    }

    async fn put(&self, _: &str, _: &Payload, _: &Condition) -> Result<String, Fault> {
        unreachable!("the test takes the runs")
    }

    async fn list(&self, _: &Query, _: Option<&str>) -> Result<Page, Fault> {
        unreachable!("a sorter lists nothing")
    }

    async fn delete(&self, _: &[String]) -> Result<Vec<String>, Fault> {
        unreachable!("a sorter deletes nothing")
    }
}

fn task() -> Task {
    let file = |number: u32| InputFile::new(number.to_string(), FILE_BYTES, "");
    let splits = (0..FILES).map(|it| vec![Piece::new(&file(it), 0..FILE_BYTES)]);
    let mut splits = Selection::new("s3://bucket/".to_owned(), splits.collect());
    splits.lanes = skysort_core::input::Lanes::choices().next().unwrap();
    let launch = json!({
        "ticket": 0, "kind": "sort", "pass": 0, "step": 0, "first_cell": 0, "cells": FILES, "reason": "first",
        "memory_bytes": 0, "start_s": 0, "lease_s": 10, "cell_bytes": FILE_BYTES, "usual_s": 1,
    });
    Task {
        context: Context {
            engine: String::new(),
            output: "s3://bucket/".to_owned(),
            scratch: Scratch::default(),
            job: JobId([0; 6]),
            generation: None,
            is_committed: false,
            notes_uploads: false,
            form: Default::default(),
            waivers: Waivers::ALL,
            memory_bytes: 64 << 20,
            spare_bytes: 0,
            counted_bytes: None,
            timeout: None,
            patience_s: PATIENCE.as_secs_f64(),
        },
        cells: 0..FILES,
        replace: false,
        destinations: [].into(),
        heartbeat: Some(Heartbeat {
            name: "record".to_owned(),
            period: PATIENCE,
            launch: Some(serde_json::from_value(launch).unwrap()),
            trial: None,
            pace: None,
            keeps_receipts: false,
        }),
        reads_per_s: None,
        silence: None,
        allowance: None,
        work: Work::Sort {
            splits,
            target: Target {
                series: Series::Runs(0),
                blocks: Some(Blocks {
                    bytes: 10_000,
                    codec: Codec::None,
                }),
            },
            run_bytes: FILE_BYTES,
            expected: Vec::new(),
        },
    }
}

/// Each cell with its CRC, in the order of their making. The slow file flows once so many have been `awaited`.
async fn runs(awaited: usize) -> Vec<(u32, u32)> {
    let gate = CancellationToken::new();
    let files: Arc<dyn Backend> = Arc::new(Files(gate.clone()));
    let stores = Stores::with_backends(move |_| files.clone(), PATIENCE, Box::new(drop), 0);
    let invocation = Invocation::new(task(), stores, &"s3://bucket/".parse().unwrap());
    let (uploads, mut queue) = mpsc::unbounded_channel();
    let outbox = Outbox {
        uploads,
        halted: CancellationToken::new(),
        meter: Arc::default(),
    };
    let mut runs = Vec::new();
    let take = async {
        loop {
            if runs.len() == awaited {
                gate.cancel();
            }
            match queue.recv().await {
                Some(Upload::Cell(it, _)) => runs.push((it.number, it.object.unwrap().crc32)),
                _ => return,
            }
        }
    };
    let both = futures::future::join(crate::worker::produce(&invocation, outbox), take);
    let ended = tokio::time::timeout(PATIENCE, both).await;
    assert!(matches!(ended, Ok((Ok(()), ()))), "{ended:?}: {runs:?}");
    runs
}

#[tokio::test]
async fn a_later_split_passes_one_whose_file_is_slow_and_all_come_out_the_same() {
    let (mut passed, mut usual) = (runs(FILES as usize - 1).await, runs(0).await);
    assert_eq!(passed[FILES as usize - 1].0, SLOW_FILE as u32);
    passed.sort_unstable();
    usual.sort_unstable();
    assert_eq!(passed, usual);
}
