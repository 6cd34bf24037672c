//! Sending the calls that each of a worker's requests needs in batches.
//!
//! An annex asks its parent twice for each download. A call takes both far more processor time
//! to carry than to answer. So while one batch is on its way, the next gathers.

use std::time::Duration;

use serde_json::value::RawValue;
use tokio::sync::{mpsc, oneshot};

use crate::refusal::{Refusal, Result};

/// A batch that takes longer than this no longer holds up the next.
const LONGEST_WAIT: Duration = Duration::from_millis(20);

/// A call or its answer.
pub type Json = Box<RawValue>;

pub struct Batcher(mpsc::UnboundedSender<(Json, oneshot::Sender<Result<Json>>)>);

impl Batcher {
    /// `send` gives the answers to a batch's calls, in their order.
    pub fn new<F>(send: impl Fn(Vec<Json>) -> F + Send + 'static) -> Self
    where
        F: Future<Output = Result<Vec<Result<Json>>>> + Send + 'static,
    {
        let (sender, mut queue) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut batch = Vec::new();
            while queue.recv_many(&mut batch, usize::MAX).await > 0 {
                let (calls, callers): (_, Vec<oneshot::Sender<_>>) = batch.drain(..).unzip();
                let answers = send(calls);
                let answering = tokio::spawn(async move {
                    let answers = answers.await;
                    let answers =
                        answers.unwrap_or_else(|refusal| vec![Err(refusal); callers.len()]);
                    for (caller, answer) in callers.into_iter().zip(answers) {
                        // Its client may have hung up.
                        _ = caller.send(answer);
                    }
                });
                _ = tokio::time::timeout(LONGEST_WAIT, answering).await;
            }
        });
        Self(sender)
    }

    pub async fn call(&self, call: Json) -> Result<Json> {
        let (caller, answer) = oneshot::channel();
        (self.0.send((call, caller))).map_err(Refusal::unavailable)?;
        answer.await.map_err(Refusal::unavailable)?
    }
}
