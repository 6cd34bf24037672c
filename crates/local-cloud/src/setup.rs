//! A process's place in the fleet.

use std::{
    net::{Ipv4Addr, SocketAddr},
    time::SystemTime,
};

use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::{credentials::Secret, fleet::Peer, options::Options};

/// All that a process needs in order to take its place in the fleet.
#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct Setup {
    pub options: Options,
    pub secret: Secret,
    pub peers: Vec<Peer>,
    pub me: usize,
    /// Which of the member's annexes this process is; 0 for the member itself.
    pub annex: usize,
    /// When the member started.
    pub started: SystemTime,
}

impl Setup {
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
        Ok(Self {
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
