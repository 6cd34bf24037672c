//! Puts one process of the stand-in together, and takes it down.

use std::{
    collections::BTreeMap,
    io::Write,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    sync::Arc,
    time::SystemTime,
};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use tokio::{net::TcpListener, task::JoinSet};

use crate::{
    Fleet, Options, Workers, annex,
    credentials::{CLIENT_KEY, REGION, Secret},
    fleet::Peer,
    front::{self, Front, FrontState, server, tls},
    functions::Functions,
    member::Member,
    s3::S3Endpoint,
    store::{Blobs, Index, Limiter, Shard, Store},
};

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

/// A running stand-in cloud, or one member of a fleet.
pub struct Cloud {
    env: BTreeMap<String, String>,
    member: Option<Arc<Member>>,
    tasks: JoinSet<()>,
    _authority: Option<NamedTempFile>,
}

impl Cloud {
    /// Starts serving. `worker_program` is the `skysort` binary: it runs as the function, and as any annex.
    pub async fn start(options: Options, worker_program: PathBuf) -> anyhow::Result<Self> {
        let (setup, listener) = match options.annex {
            true => (
                annex::read_setup()?,
                server::listen((Ipv4Addr::LOCALHOST, 0).into())?,
            ),
            false => Setup::of_member(options)?,
        };
        let Setup {
            options, secret, ..
        } = &setup;
        let in_dir = || format!("cannot keep objects in {}", options.dir.display());
        let durable = options.fleet.is_some();
        let blobs = Blobs::new(
            &options.dir,
            durable,
            front::buffer_bytes(&options.conditions),
        );
        let blobs = Arc::new(blobs.with_context(in_dir)?);
        let fleet = Arc::new(Fleet::new(setup.peers.clone(), setup.me, secret));
        let store = Arc::new(Store::new(fleet.clone(), blobs.clone()));
        let state = Arc::new(FrontState::new(
            options.conditions.clone(),
            &format!("{}.{}", setup.me, setup.annex),
        ));
        let s3 = S3Endpoint::new(&setup, state.clone(), fleet.clone(), store.clone())?;

        let address = reachable(listener.local_addr()?);
        let plain_env = client_env(secret, format!("http://{address}"));
        let mut env = plain_env.clone();
        let (mut acceptor, mut authority) = (None, None);
        // An annex serves only workers.
        if options.tls && !(options.plain_workers && setup.annex > 0) {
            env = client_env(secret, format!("https://{address}"));
            let (server, pem) = tls::self_signed(address.ip())?;
            let mut file = tempfile::Builder::new()
                .prefix("ca-")
                .suffix(".pem")
                .tempfile_in(&options.dir)?;
            file.write_all(pem.as_bytes())?;
            env.insert(
                "AWS_CA_BUNDLE".to_owned(),
                file.path().display().to_string(),
            );
            (acceptor, authority) = (Some(server), Some(file));
        }

        let mut tasks = JoinSet::new();
        let member = if setup.annex > 0 {
            annex::follow_orders(state.clone());
            None
        } else {
            let worker_env = if options.plain_workers {
                plain_env
            } else {
                env.clone()
            };
            let mut storage = None;
            if setup.peers[setup.me].store {
                let shard = Shard::open(options.dir.clone(), durable, fleet.clone(), blobs)
                    .with_context(in_dir)?;
                storage = Some((
                    Arc::new(shard),
                    Index::open(&options.dir, fleet.stores().len()).with_context(in_dir)?,
                ));
            }
            let workers = Workers::new(
                setup.clone(),
                worker_program.clone(),
                fleet.clone(),
                state.clone(),
                worker_env,
            );
            let workers = Arc::new(workers);
            let functions =
                Functions::start(&options.conditions, worker_program, workers.clone()).await?;
            let member = Arc::new(Member {
                store,
                storage,
                limiter: Limiter::default(),
                workers,
                functions: Arc::new(functions),
            });
            fleet.set_local(&member);
            if let Some((shard, _)) = &member.storage {
                tasks.spawn(shard.clone().settle(options.declare_lost));
                // A fleet's members start in any order, and answer 503 meanwhile. A single machine starts ready.
                while options.fleet.is_none() && shard.started().await.is_err() {}
            }
            for bucket in &options.buckets {
                s3.create_bucket(bucket)
                    .await
                    .with_context(|| format!("cannot create the bucket {bucket}"))?;
            }
            Some(member)
        };

        let front = Front {
            state,
            secret: secret.clone(),
            fleet,
            s3,
            member: member.clone(),
        };
        tasks.spawn(server::serve(listener, acceptor, Arc::new(front)));
        Ok(Self {
            env,
            member,
            tasks,
            _authority: authority,
        })
    }

    /// The `AWS_*` variables that a client needs.
    pub fn env(&self) -> BTreeMap<String, String> {
        self.env.clone()
    }

    /// The register through which a client gets a worker's identity and link. An annex has none.
    pub fn workers(&self) -> Option<&Arc<Workers>> {
        self.member.as_ref().map(|member| &member.workers)
    }

    /// Ends every worker and closes every connection.
    pub async fn stop(mut self) {
        if let Some(member) = &self.member {
            member.functions.stop().await;
            member.workers.stop().await;
        }
        self.tasks.shutdown().await;
        if let Some((shard, _)) = self
            .member
            .as_ref()
            .and_then(|member| member.storage.as_ref())
        {
            shard.release();
        }
    }
}

impl Setup {
    fn of_member(options: Options) -> anyhow::Result<(Self, TcpListener)> {
        let secret = options
            .secret_file
            .as_deref()
            .map_or_else(|| Ok(Secret::random()), Secret::read)?;
        let listener = server::listen(options.listen)
            .with_context(|| format!("cannot listen on {}", options.listen))?;
        let address = reachable(listener.local_addr()?);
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
        Ok((
            Self {
                options,
                secret,
                peers,
                me,
                annex: 0,
                started: SystemTime::now(),
            },
            listener,
        ))
    }
}

fn reachable(address: SocketAddr) -> SocketAddr {
    if address.ip().is_unspecified() {
        (Ipv4Addr::LOCALHOST, address.port()).into()
    } else {
        address
    }
}

fn client_env(secret: &Secret, endpoint: String) -> BTreeMap<String, String> {
    let variables = [
        ("AWS_ACCESS_KEY_ID", CLIENT_KEY.to_owned()),
        ("AWS_SECRET_ACCESS_KEY", secret.derive(CLIENT_KEY)),
        ("AWS_ENDPOINT_URL", endpoint),
        ("AWS_REGION", REGION.to_owned()),
        // boto3 reads only this one.
        ("AWS_DEFAULT_REGION", REGION.to_owned()),
        ("AWS_EC2_METADATA_DISABLED", "true".to_owned()),
    ];
    variables
        .map(|(name, value)| (name.to_owned(), value))
        .into()
}
