//! Puts one process of the stand-in together, and takes it down.

use std::{
    collections::BTreeMap,
    io::Write,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    sync::Arc,
};

use anyhow::Context;
use tempfile::NamedTempFile;
use tokio::{net::TcpListener, task::JoinSet};
use tokio_rustls::TlsAcceptor;

use crate::{
    annex,
    catalog::{self, Catalog},
    clients::{self, FrontState},
    credentials::{CLIENT_KEY, REGION, Secret},
    front::{Front, server, tls},
    functions::Functions,
    member::Member,
    options::Options,
    s3::S3Endpoint,
    setup::{Setup, reachable},
    store::{Blobs, Limiter, Storage, Store},
    workers::Workers,
};

type Env = BTreeMap<String, String>;

/// A running stand-in cloud, or one member of a fleet.
pub struct Cloud {
    env: Env,
    member: Option<Arc<Member>>,
    tasks: JoinSet<()>,
    _authority: Option<NamedTempFile>,
}

/// How clients and workers reach this process.
struct Endpoint {
    env: Env,
    worker_env: Env,
    acceptor: Option<TlsAcceptor>,
    authority: Option<NamedTempFile>,
}

impl Cloud {
    /// Starts serving. `worker_program` is the `skysort` binary: it runs as the function, and as
    /// any annex.
    pub async fn start(options: Options, worker_program: PathBuf) -> anyhow::Result<Self> {
        let (setup, listener) = listen(options)?;
        let options = &setup.options;
        let in_dir = || format!("cannot keep objects in {}", options.dir.display());
        let durable = !options.no_sync;
        let chunk_bytes = clients::buffer_bytes(&options.conditions);
        let blobs = Blobs::new(&options.dir, durable, setup.copies > 1, chunk_bytes);
        let blobs = Arc::new(blobs.with_context(in_dir)?);
        let fleet = Arc::new(setup.fleet());
        let store = Arc::new(Store::new(&setup, fleet.clone(), blobs));
        let name = format!("{}.{}", setup.me, setup.annex);
        let state = Arc::new(FrontState::new(options.conditions.clone(), &name));
        let s3 = S3Endpoint::new(&setup, state.clone(), fleet.clone(), store.clone())?;
        let endpoint = Endpoint::new(&setup, reachable(listener.local_addr()?))?;

        let mut tasks = JoinSet::new();
        let member = if setup.annex > 0 {
            annex::follow_orders(state.clone());
            None
        } else {
            let open = || Storage::open(&options.dir, durable, &store);
            let storage = setup.peers[setup.me]
                .store
                .then(open)
                .transpose()
                .with_context(in_dir)?;
            let workers = Arc::new(Workers::new(
                setup.clone(),
                worker_program.clone(),
                fleet.clone(),
                state.clone(),
                endpoint.worker_env,
            ));
            let functions = Functions::start(&options.conditions, worker_program, workers.clone())?;
            let member = Arc::new(Member {
                store,
                storage,
                limiter: Limiter::default(),
                workers,
                functions: Arc::new(functions),
            });
            fleet.set_local(&member);
            if let Some(storage) = &member.storage {
                storage.start(&mut tasks, &fleet, options.declare_lost);
                // A fleet's members start in any order, and answer 503 meanwhile. A single machine
                // starts ready.
                if let (None, Storage::Single { shard, .. }) = (&options.fleet, storage) {
                    while shard.started().await.is_err() {}
                }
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
            catalog: Arc::new(Catalog::new(setup.secret.clone(), options.catalog_faults)),
            secret: setup.secret,
            fleet,
            s3,
            member: member.clone(),
        };
        tasks.spawn(server::serve(listener, endpoint.acceptor, Arc::new(front)));
        Ok(Self {
            env: endpoint.env,
            member,
            tasks,
            _authority: endpoint.authority,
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
        if let Some(storage) = self
            .member
            .as_ref()
            .and_then(|member| member.storage.as_ref())
        {
            storage.release();
        }
    }
}

fn listen(options: Options) -> anyhow::Result<(Setup, TcpListener)> {
    if options.annex {
        let listener = server::listen((Ipv4Addr::LOCALHOST, 0).into())?;
        return Ok((annex::read_setup()?, listener));
    }
    let listener = server::listen(options.listen)
        .with_context(|| format!("cannot listen on {}", options.listen))?;
    let address = reachable(listener.local_addr()?);
    Ok((Setup::of_member(options, address)?, listener))
}

impl Endpoint {
    fn new(setup: &Setup, address: SocketAddr) -> anyhow::Result<Self> {
        let options = &setup.options;
        let plain = client_env(&setup.secret, format!("http://{address}"));
        // An annex serves only workers.
        if !options.tls || options.plain_workers && setup.annex > 0 {
            return Ok(Self {
                env: plain.clone(),
                worker_env: plain,
                acceptor: None,
                authority: None,
            });
        }
        let (acceptor, pem) = tls::self_signed(address.ip())?;
        let mut authority = tempfile::Builder::new()
            .prefix("ca-")
            .suffix(".pem")
            .tempfile_in(&options.dir)?;
        authority.write_all(pem.as_bytes())?;
        let mut env = client_env(&setup.secret, format!("https://{address}"));
        env.insert(
            "AWS_CA_BUNDLE".to_owned(),
            authority.path().display().to_string(),
        );
        Ok(Self {
            worker_env: if options.plain_workers {
                plain
            } else {
                env.clone()
            },
            env,
            acceptor: Some(acceptor),
            authority: Some(authority),
        })
    }
}

fn client_env(secret: &Secret, endpoint: String) -> Env {
    let variables = [
        ("AWS_ACCESS_KEY_ID", CLIENT_KEY.to_owned()),
        ("AWS_SECRET_ACCESS_KEY", secret.derive(CLIENT_KEY)),
        ("SKYSORT_CATALOG_TOKEN", secret.derive(catalog::TOKEN)),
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
