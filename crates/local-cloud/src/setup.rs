//! A process's place in the fleet.

use std::{
    net::{Ipv4Addr, SocketAddr},
    time::SystemTime,
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::{
    credentials::Secret,
    fleet::{Fleet, Peer},
    options::Options,
};

const STORES_PER_INDEX: u32 = 128;
/// Fewer than for an index, since a group's leader answers every look-up as well.
const STORES_PER_GROUP: u32 = 32;

/// All that a process needs in order to take its place in the fleet.
#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct Setup {
    pub options: Options,
    pub secret: Secret,
    pub peers: Vec<Peer>,
    pub me: usize,
    /// How many stores hold each object outside the scratch buckets.
    pub copies: usize,
    pub stores_per_index: usize,
    /// Which of the member's annexes this process is; 0 for the member itself.
    pub annex: usize,
    /// When the member started.
    pub started: SystemTime,
}

impl Setup {
    pub fn fleet(&self) -> Fleet {
        // Members that would look for a name in different places must not understand each other.
        let version = env!("CARGO_PKG_VERSION");
        let layout = format!("fleet {version} {} {}", self.copies, self.stores_per_index);
        let token = self.secret.derive(&layout);
        Fleet::new(self.peers.clone(), self.me, token, self.copies > 1)
    }

    /// Finds the member that is reached at `address`.
    pub fn of_member(options: Options, address: SocketAddr) -> anyhow::Result<Self> {
        let secret = match &options.secret_file {
            Some(path) => Secret::read(path)?,
            None => Secret::random(),
        };
        let peers = match &options.fleet {
            Some(list) => Peer::read_list(list)?,
            None => vec![Peer {
                address,
                store: true,
                launcher: true,
            }],
        };
        let me = peers.iter().position(|peer| peer.address == address);
        let me =
            me.with_context(|| format!("--listen {} is not in the fleet's list", options.listen))?;
        let stores = peers.iter().filter(|peer| peer.store).count();
        let default = if stores >= 3 { 2 } else { 1 };
        let copies = (options.copies).map_or(default, |copies| copies.get() as usize);
        ensure!(
            copies <= stores,
            "--copies {copies} needs as many stores, and the fleet's list has {stores}"
        );
        // Each launcher keeps to its own share, which cannot be less than one worker.
        let launchers = peers.iter().filter(|peer| peer.launcher).count();
        ensure!(
            options.conditions.functions.scale_up as usize >= launchers,
            "a fleet of {launchers} launchers needs --scale-up {launchers} or more"
        );
        let default = if copies == 1 {
            STORES_PER_INDEX
        } else {
            STORES_PER_GROUP
        };
        Ok(Self {
            stores_per_index: options.stores_per_index.unwrap_or(default) as usize,
            copies,
            options,
            secret,
            peers,
            me,
            annex: 0,
            started: SystemTime::now(),
        })
    }
}

/// Where clients on this machine reach a listener.
pub fn reachable(address: SocketAddr) -> SocketAddr {
    if address.ip().is_unspecified() {
        (Ipv4Addr::LOCALHOST, address.port()).into()
    } else {
        address
    }
}
