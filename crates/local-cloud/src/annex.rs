//! An annex: a child process that holds the store connections of a few dozen workers.
//!
//! A merging worker keeps hundreds of downloads open, so thousands of workers need more descriptors
//! than one process may have. An annex is a front with no shard and no launcher. It reads and
//! writes its machine's blobs directly. Its parent sends it a [`Setup`] and then [`Order`]s, as
//! JSON lines on standard input.

use std::{collections::BTreeMap, path::Path, process::Stdio, sync::Arc};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::{ChildStdin, Command},
    sync::mpsc,
};

use crate::{clients::FrontState, messages::Order, setup::Setup};

/// Dozens of annexes share the machine, so each needs only a few threads.
const MOST_THREADS: f64 = 4.0;
/// What one thread serves with ease. Threads that are not needed only wake each other.
const THREAD_BYTES_PER_S: f64 = 50e6;

/// The parent's end.
pub struct Annex {
    /// `None` ends the annex.
    orders: mpsc::UnboundedSender<Option<Order>>,
}

#[derive(Deserialize)]
struct Ready {
    env: BTreeMap<String, String>,
}

impl Annex {
    /// Returns the annex and the variables that lead a client to it.
    pub async fn start(
        program: &Path,
        setup: &Setup,
    ) -> anyhow::Result<(Self, BTreeMap<String, String>)> {
        let seats = f64::from(setup.options.workers_per_process.get());
        let threads = (seats * setup.options.conditions.link / THREAD_BYTES_PER_S).ceil();
        let mut command = Command::new(program);
        command
            .args(["local-cloud", "--annex", "--dir"])
            .arg(&setup.options.dir)
            .env(
                "TOKIO_WORKER_THREADS",
                threads.clamp(1.0, MOST_THREADS).to_string(),
            );
        let spawned = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn();
        let mut child =
            spawned.with_context(|| format!("cannot run {} as an annex", program.display()))?;
        let mut stdin = child.stdin.take().expect("standard input is piped");
        send(&mut stdin, setup).await?;
        let mut stdout =
            BufReader::new(child.stdout.take().expect("standard output is piped")).lines();
        let Ready { env } = serde_json::from_str(
            &stdout
                .next_line()
                .await?
                .context("the annex did not start")?,
        )?;

        let (orders, mut queue) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            loop {
                tokio::select! {
                    _ = child.wait() => break,
                    order = queue.recv() => match order.flatten() {
                        Some(order) if send(&mut stdin, &order).await.is_ok() => {}
                        _ => break,
                    },
                }
            }
            _ = child.kill().await;
        });
        Ok((Self { orders }, env))
    }

    pub fn tell(&self, order: Order) {
        // An annex that has ended has no workers left to order about.
        _ = self.orders.send(Some(order));
    }

    pub fn has_ended(&self) -> bool {
        self.orders.is_closed()
    }

    pub async fn stop(&self) {
        _ = self.orders.send(None);
        self.orders.closed().await;
    }
}

async fn send(stdin: &mut ChildStdin, message: &impl Serialize) -> std::io::Result<()> {
    stdin
        .write_all((serde_json::to_string(message)? + "\n").as_bytes())
        .await
}

/// In the annex: reads the parent's first line.
pub fn read_setup() -> anyhow::Result<Setup> {
    Ok(serde_json::from_str(
        &std::io::stdin()
            .lines()
            .next()
            .context("--annex needs a parent")??,
    )?)
}

/// In the annex: follows the parent's orders, and exits when the parent is gone.
pub fn follow_orders(state: Arc<FrontState>) {
    std::thread::spawn(move || {
        for order in std::io::stdin()
            .lines()
            .map_while(|line| serde_json::from_str(&line.ok()?).ok())
        {
            state.obey(order);
        }
        std::process::exit(0);
    });
}
