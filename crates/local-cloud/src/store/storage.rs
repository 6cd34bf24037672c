//! What a member that holds objects keeps, and the calls that it answers from that.

use std::{path::Path, sync::Arc};

use s3s::Body;
use tokio::task::JoinSet;

use super::{Scheme, Store, copies::Keeper, index::Index, shard::Shard};
use crate::{
    fleet::{Fleet, json},
    messages::Call,
    refusal::{Refusal, Result},
};

pub enum Storage {
    Single {
        shard: Arc<Shard>,
        index: Arc<Index>,
    },
    Copies(Arc<Keeper>),
}

impl Storage {
    pub fn open(dir: &Path, durable: bool, store: &Store) -> anyhow::Result<Self> {
        let (fleet, blobs) = (store.fleet.clone(), store.blobs.clone());
        let number = fleet.store_number();
        Ok(match &store.scheme {
            &Scheme::Single(layout) => Self::Single {
                shard: Shard::open(dir.into(), durable, fleet, layout, number, blobs)?.into(),
                index: Index::open(dir, layout, number)?.into(),
            },
            Scheme::Copies(copies) => {
                Self::Copies(Keeper::open(dir, copies.clone(), blobs)?.into())
            }
        })
    }

    pub fn start(&self, tasks: &mut JoinSet<()>, fleet: &Arc<Fleet>, declare_lost: bool) {
        match self {
            Self::Single { shard, index } => {
                tasks.spawn(shard.clone().settle(declare_lost));
                tasks.spawn(index.clone().gather(fleet.clone()));
            }
            Self::Copies(keeper) => drop(tasks.spawn(keeper.clone().run())),
        }
    }

    /// Lets another store open the folder. Call it only once the tasks have ended.
    pub fn release(&self) {
        match self {
            Self::Single { shard, .. } => shard.release(),
            Self::Copies(keeper) => keeper.release(),
        }
    }

    pub async fn answer(&self, call: Call) -> Result<Body> {
        let differ = || Refusal::unavailable("The members' lists differ.");
        Ok(match self {
            Self::Single { shard, index } => match call {
                Call::Stat { name, version } => json(shard.stat(&name, version.as_deref()).await?),
                Call::Change(changes) => json(shard.change(changes).await?),
                Call::List(query) => json(index.list(&query)?),
                Call::Report(report) => json(index.receive(report).await?),
                Call::ReportNow => {
                    shard.report_now();
                    json(())
                }
                _ => return Err(differ()),
            },
            Self::Copies(keeper) => match call {
                Call::Stat { name, version } => {
                    json(keeper.leader()?.stat(&name, version.as_deref()).await?)
                }
                Call::Change(changes) => json(keeper.change(changes).await?),
                Call::List(query) => json(keeper.leader()?.list(&query).await?),
                Call::Group(call) => Box::pin(keeper.answer(call)).await?,
                _ => return Err(differ()),
            },
        })
    }
}
