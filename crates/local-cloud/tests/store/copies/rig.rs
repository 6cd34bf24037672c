//! A fleet on this machine whose stores can be killed, frozen and cut off. Each member has a thread
//! of its own, and reaches each other one through a relay.

use std::{
    collections::BTreeMap,
    fs,
    net::{SocketAddr, TcpListener, TcpStream},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
};

use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::tcp::{OwnedReadHalf, OwnedWriteHalf},
    runtime::{Builder, Handle},
    sync::{oneshot, watch},
};

use super::syncs;
use crate::{fleet::eventually, harness, ports::claim_port, support::Bucket};

/// The stores come first. The last member is a launcher, which nothing strikes.
pub struct Rig {
    pub stores: usize,
    arguments: String,
    addresses: Vec<SocketAddr>,
    running: BTreeMap<usize, Running>,
    /// Each store's side of a partition.
    sides: watch::Sender<Vec<usize>>,
    root: TempDir,
    _claims: Vec<TcpListener>,
}

struct Running {
    env: BTreeMap<String, String>,
    runtime: Handle,
    /// The member runs until this is dropped.
    life: oneshot::Sender<()>,
    thread: thread::JoinHandle<()>,
}

impl Rig {
    pub async fn start(stores: usize, arguments: &str) -> Self {
        let claims: Vec<_> = (0..=stores).map(|_| claim_port()).collect();
        let address = |claim: &TcpListener| {
            SocketAddr::from(([127, 0, 0, 1], claim.local_addr().unwrap().port() - 1))
        };
        let mut rig = Self {
            stores,
            arguments: arguments.to_owned(),
            addresses: claims.iter().map(address).collect(),
            running: BTreeMap::new(),
            sides: watch::Sender::new(vec![0; stores]),
            root: tempfile::tempdir().unwrap(),
            _claims: claims,
        };
        fs::write(rig.root.path().join("secret"), "a secret of the fleet").unwrap();
        for member in 0..=stores {
            rig.write_list(member).await;
            rig.boot(member).await;
        }
        for member in 0..=stores {
            rig.until_it_answers(member).await;
        }
        let s3 = rig.front().s3;
        eventually(async || s3.create_bucket().bucket("data").send().await.is_ok()).await;
        rig
    }

    async fn write_list(&self, from: usize) {
        let mut list = String::new();
        for to in 0..=self.stores {
            let address = match from != to && from.max(to) < self.stores {
                true => relay(self.addresses[to], [from, to], self.sides.subscribe()).await,
                false => self.addresses[to],
            };
            let role = if to < self.stores {
                "store"
            } else {
                "launcher"
            };
            list += &format!("{address} {role}\n");
        }
        fs::write(self.root.path().join(format!("list-{from}")), list).unwrap();
    }

    /// Gives a member a list in which the second and the third store have changed places.
    pub fn swap_in_list(&self, member: usize) {
        let path = self.root.path().join(format!("list-{member}"));
        let list = fs::read_to_string(&path).unwrap();
        let mut lines = Vec::from_iter(list.lines());
        lines.swap(1, 2);
        fs::write(path, lines.join("\n")).unwrap();
    }

    pub async fn boot(&mut self, member: usize) {
        self.try_boot(member, &self.arguments.clone())
            .await
            .unwrap();
    }

    pub async fn try_boot(&mut self, member: usize, arguments: &str) -> anyhow::Result<()> {
        let (root, address) = (self.root.path().display(), self.addresses[member]);
        let arguments = format!(
            "--listen {address} --fleet {root}/list-{member} --secret-file {root}/secret {arguments}"
        );
        // A child that another test is spawning holds this process's sockets until it execs.
        eventually(async || TcpStream::connect(address).is_err()).await;
        let dir = self.dir(member);
        let ((ready, started), (life, death)) = (oneshot::channel(), oneshot::channel());
        let serving = async move {
            match harness::start(&dir, &arguments).await {
                Ok(cloud) => {
                    _ = ready.send(Ok((cloud.env(), Handle::current())));
                    _ = death.await;
                    cloud.stop().await;
                }
                Err(error) => drop(ready.send(Err(error))),
            }
        };
        let thread = thread::spawn(|| {
            let runtime = Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(serving);
        });
        let (env, runtime) = started.await??;
        let running = Running {
            env,
            runtime,
            life,
            thread,
        };
        assert!(self.running.insert(member, running).is_none());
        Ok(())
    }

    /// The others get no notice, and whatever it was doing stays undone.
    pub async fn kill(&mut self, member: usize) {
        let Running { life, thread, .. } = self.running.remove(&member).unwrap();
        drop(life);
        let ending = tokio::task::spawn_blocking(|| thread.join().unwrap());
        ending.await.unwrap();
    }

    pub async fn destroy(&mut self, store: usize) {
        self.kill(store).await;
        fs::remove_dir_all(self.dir(store)).unwrap();
    }

    pub fn back_up(&self, store: usize) {
        copy_disk(&self.dir(store), &self.root.path().join("backup"));
    }

    /// Kills a store, and puts the backup in place of its disk.
    pub async fn restore(&mut self, store: usize) {
        self.destroy(store).await;
        copy_disk(&self.root.path().join("backup"), &self.dir(store));
    }

    /// The member stands still until the result is dropped.
    pub fn freeze(&self, member: usize) -> mpsc::Sender<()> {
        let (thaw, thawed) = mpsc::channel();
        let runtime = &self.running[&member].runtime;
        runtime.spawn(async move { thawed.recv() });
        thaw
    }

    /// Clients and the launcher still reach these stores. What is held up arrives late.
    pub fn cut_off(&self, stores: &[usize]) {
        self.divide(|store| stores.contains(&store).into());
    }

    pub fn divide(&self, side: impl Fn(usize) -> usize) {
        self.sides
            .send_replace((0..self.stores).map(side).collect());
    }

    pub async fn until_it_answers(&self, member: usize) {
        let s3 = self.through(member).s3;
        eventually(async || s3.list_buckets().send().await.is_ok()).await;
    }

    pub fn dir(&self, member: usize) -> PathBuf {
        self.root.path().join(member.to_string())
    }

    /// From now on, each sync of a file takes a random time within `milliseconds`.
    pub fn delay_syncs(&self, milliseconds: RangeInclusive<u64>) {
        syncs::delay(self.root.path(), milliseconds);
    }

    /// For any contents, the running stores that have them under one name, and their files. A copy that is
    /// being made has another name until it is whole.
    pub fn copies(&self) -> BTreeMap<Vec<u8>, Vec<(usize, PathBuf)>> {
        let mut blobs = BTreeMap::<_, Vec<_>>::new();
        for (&store, _) in self.running.range(..self.stores) {
            for file in fs::read_dir(self.dir(store).join("blobs"))
                .into_iter()
                .flatten()
                .flatten()
            {
                if let Ok(contents) = fs::read(file.path()) {
                    let copies = blobs.entry((contents, file.file_name())).or_default();
                    copies.push((store, file.path()));
                }
            }
        }
        let mut most = BTreeMap::<_, Vec<_>>::new();
        for ((contents, _), copies) in blobs {
            if most.get(&contents).is_none_or(|it| it.len() < copies.len()) {
                most.insert(contents, copies);
            }
        }
        most
    }

    /// Whether two running stores have each of these objects, which hold their keys, and the bucket's
    /// empty record.
    pub fn has_two_copies_of(&self, keys: &[String]) -> bool {
        let copies = self.copies();
        let mut contents = keys.iter().map(String::as_str).chain([""]);
        contents.all(|it| copies.get(it.as_bytes()).is_some_and(|it| it.len() >= 2))
    }

    /// How many files of blobs each running store has, with drafts and those that no entry names.
    pub fn blobs(&self) -> Vec<usize> {
        let stores = self.running.range(..self.stores);
        let count = |store| fs::read_dir(self.dir(store).join("blobs")).unwrap().count();
        stores.map(|(&store, _)| count(store)).collect()
    }

    /// Stores objects that hold their keys, however long the fleet refuses them.
    pub async fn store_all(&self, prefix: &str) -> Vec<String> {
        let bucket = self.front();
        let keys = Vec::from_iter((0..40).map(|number| format!("{prefix}-{number:02}")));
        for key in &keys {
            eventually(async || bucket.put(key, key.as_str()).send().await.is_ok()).await;
        }
        keys
    }

    pub fn through(&self, member: usize) -> Bucket {
        Bucket::new(&self.running[&member].env, "data")
    }

    pub fn front(&self) -> Bucket {
        self.through(self.stores)
    }
}

/// Leaves out the files that a running store removes meanwhile.
pub fn copy_disk(from: &Path, to: &Path) {
    for folder in ["", "blobs"] {
        fs::create_dir_all(to.join(folder)).unwrap();
        for file in fs::read_dir(from.join(folder)).unwrap().flatten() {
            _ = fs::copy(file.path(), to.join(folder).join(file.file_name()));
        }
    }
    assert!(to.join("journal.jsonl").exists());
}

type Sides = watch::Receiver<Vec<usize>>;

async fn relay(target: SocketAddr, ends: [usize; 2], sides: Sides) -> SocketAddr {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            if let Ok(far) = tokio::net::TcpStream::connect(target).await {
                let [near, far] = [near, far].map(|stream| {
                    stream.set_nodelay(true).unwrap();
                    stream.into_split()
                });
                tokio::spawn(pass_on(near.0, far.1, ends, sides.clone()));
                tokio::spawn(pass_on(far.0, near.1, ends, sides.clone()));
            }
        }
    });
    address
}

async fn pass_on(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    [a, b]: [usize; 2],
    mut sides: Sides,
) -> anyhow::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let bytes = from.read(&mut buffer).await?;
        sides.wait_for(|sides| sides[a] == sides[b]).await?;
        if bytes == 0 {
            return Ok(());
        }
        to.write_all(&buffer[..bytes]).await?;
    }
}

/// The `text` of a journal or a promise, without the lineage and the hashes that early releases did not write.
pub fn as_of_an_early_release(text: &str) -> String {
    let unhashed = text.lines().map(|it| it.split('\t').next().unwrap());
    String::from_iter(unhashed.map(|it| it.replace("\"lineage\"", "\"unread\"") + "\n"))
}
