//! A place to run jobs in: a temporary folder, or a bucket of a stand-in cloud. Tests name files
//! alike in both.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use aws_sdk_s3::config::{BehaviorVersion, Credentials, Region};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use skysort_core::formats::manifest::Manifest;
use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::formats::session::Session;
use skysort_core::report::{Phase, Report};
use skysort_engine::aws;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::data::{Data, KeyShape};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_skysort");
const BUCKET: &str = "bucket";
/// Only a test that has failed waits this long.
const HANG: Duration = Duration::from_secs(180);

/// Records of the default layout, with enough equal keys to show a breach of stability.
pub const DATA: Data = Data {
    record_size: 100,
    key_offset: 0,
    key_size: 10,
    keys: KeyShape::Hot,
    seed: 0,
};
/// Makes many small runs and cells of a few megabytes.
pub const SMALL_CELLS: &str = "--workers 4 --memory 32MiB --worker-link 1MiB";

pub struct World {
    cloud: Option<Cloud>,
    folder: TempDir,
}

struct Cloud {
    process: Running,
    env: BTreeMap<String, String>,
    s3: aws_sdk_s3::Client,
    runtime: Runtime,
    /// How many requests of the log were to clouds that have been stopped.
    earlier_requests: usize,
}

impl World {
    pub fn local() -> Self {
        #[cfg(target_os = "linux")]
        give_way_unless_timed();
        Self {
            cloud: None,
            folder: TempDir::new().unwrap(),
        }
    }

    pub fn cloud(options: &str) -> Self {
        let mut world = Self::local();
        world.start_cloud(options);
        world
    }

    /// Ends all workers and faults, and keeps the objects.
    pub fn restart_cloud(&mut self) {
        self.restart_cloud_with("");
    }

    pub fn restart_cloud_with(&mut self, options: &str) {
        let process = self.cloud.take().unwrap().process;
        process.signal(Signal::TERM);
        process.wait();
        self.start_cloud(options);
        // The next driver would wait a minute for workers that could be frozen and not dead.
        for name in self.names("/attempts/") {
            self.reseal(&name, |record: &mut Report| record.phase = Phase::Ended);
        }
        let is_session = |name: &String| name.matches('.').count() == 2 && !name.contains("lease");
        for name in self.names(".session-").into_iter().filter(is_session) {
            self.reseal(&name, |session: &mut Session| session.running.clear());
        }
    }

    fn reseal<T: Serialize + DeserializeOwned>(&self, name: &str, change: impl FnOnce(&mut T)) {
        self.edit(name, |bytes| {
            let mut record = unseal(bytes).unwrap();
            change(&mut record);
            *bytes = seal(&record);
        });
    }

    fn start_cloud(&mut self, options: &str) {
        let memory = match options.contains("--memory") {
            true => "",
            false => "--memory 256MiB",
        };
        let limits = format!("--latency 0ms --link unlimited {memory} --concurrency 8");
        // Tests look for intermediates under OUTPUT, unless they ask for scratch buckets.
        let scratch = match options.contains("--scratch-buckets") {
            true => "",
            false => "--scratch-buckets 0",
        };
        let logs = "--request-log requests --invocation-log invocations";
        let line = format!(
            "local-cloud --no-sync --dir cloud --bucket {BUCKET} {logs} {limits} {scratch} {options}"
        );
        let mut process = Running::start(self.command(&line), Stdio::piped());
        let ready = BufReader::new(process.child.stdout.as_mut().unwrap())
            .lines()
            .next();
        let ready: Value =
            serde_json::from_str(&ready.expect("the cloud starts").unwrap()).unwrap();
        let env: BTreeMap<String, String> = serde_json::from_value(ready["env"].clone()).unwrap();

        let keys = Credentials::new(
            &env["AWS_ACCESS_KEY_ID"],
            &env["AWS_SECRET_ACCESS_KEY"],
            None,
            None,
            "test",
        );
        let config = aws::SdkConfig::builder()
            .behavior_version(BehaviorVersion::latest())
            .region(Region::new(env["AWS_REGION"].clone()))
            // A cloud with `--tls` speaks plain HTTP too, which needs no certificate.
            .endpoint_url(env["AWS_ENDPOINT_URL"].replace("https:", "http:"))
            .credentials_provider(aws_sdk_s3::config::SharedCredentialsProvider::new(keys));
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let s3 = aws::s3_client(&config.build(), Default::default());
        self.cloud = Some(Cloud {
            process,
            env,
            s3,
            runtime,
            earlier_requests: self.requests().len(),
        });
    }

    /// A client of the cloud's store, and the runtime to use it on.
    pub fn s3(&self) -> (&aws_sdk_s3::Client, &Runtime) {
        let cloud = self.cloud.as_ref().unwrap();
        (&cloud.s3, &cloud.runtime)
    }

    /// Local files, and the cloud under each driver. A cloud driver is the default on a quota of 16.
    pub fn all() -> [Self; 3] {
        let [local, laptop] = Self::both();
        [local, laptop, Self::cloud("--concurrency 16")]
    }

    /// Local files and the cloud, for a test that needs the laptop to drive.
    pub fn both() -> [Self; 2] {
        [Self::local(), Self::cloud("")]
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// The program with the words of `line`, where `@` stands for the bucket, or for nothing on
    /// local paths. Nothing in its environment leads to an AWS account.
    ///
    /// Records of [`DATA`] do not show their size, so a sort that has no other is given theirs. The
    /// result in `out/` has its manifest.
    pub fn command(&self, line: &str) -> Command {
        let tellings = ["--by", "--format lines", "--record-size", "sort @out/ "];
        let is_told = tellings.iter().any(|it| line.contains(it));
        match line.starts_with("sort ") && !is_told {
            true => self.bare_command(&format!("{line} --record-size {}", DATA.record_size)),
            false => self.bare_command(line),
        }
    }

    /// A [`command`](Self::command) that has only the words of `line`.
    pub fn bare_command(&self, line: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(line.split_whitespace().map(|word| self.location(word)));
        command
            .current_dir(self.folder.path())
            .env_clear()
            .env("HOME", self.folder.path());
        command
            .env("AWS_EC2_METADATA_DISABLED", "true")
            .envs(self.cloud.iter().flat_map(|cloud| &cloud.env));
        command
    }

    pub fn location(&self, word: &str) -> String {
        word.replacen(
            '@',
            &self
                .cloud
                .as_ref()
                .map_or(String::new(), |_| format!("s3://{BUCKET}/")),
            1,
        )
    }

    pub fn start(&self, line: &str) -> Running {
        Running::from(self.command(line))
    }

    #[track_caller]
    pub fn run(&self, line: &str) -> Ran {
        self.start(line).wait()
    }

    /// Runs a sort into `out`, and waits for the workers that outlive it too.
    pub fn run_to_rest(&self, line: &str) -> Ran {
        if self.cloud.is_none() {
            return self.run(line);
        }
        let invoked = || {
            let status = self.run("status @out/ --json").ok().json();
            status["invocations"].as_u64().unwrap() as usize
        };
        let is_new = self.names("out/_job/").is_empty();
        let invoked_before = if is_new { 0 } else { invoked() };
        let ended_before = self.invocations().len();
        let ran = self.run(line);
        let count = invoked() - invoked_before;
        let have_ended = |but| self.invocations().len() + but >= ended_before + count;
        // A copy that was being invoked as its step ended is counted, but may never have been sent.
        let returned = Instant::now();
        until(|| have_ended(usize::from(returned.elapsed() > HANG / 6)));
        // A standby that no driver has heard of is not counted.
        self.settle();
        ran
    }

    /// Waits until every function that has made a request has ended the invocation that made it. A standby's
    /// first record can land after its command has ended, and it removes that as it leaves.
    pub fn settle(&self) {
        let Some(earlier) = self.cloud.as_ref().map(|it| it.earlier_requests) else {
            return;
        };
        let (mut count, mut grown) = (0, Instant::now());
        until(|| {
            let (invocations, requests) = (self.invocations(), self.requests());
            if std::mem::replace(&mut count, requests.len()) != count {
                grown = Instant::now();
            }
            // A request that a function has dropped can arrive after its reply. None that runs is so quiet.
            let is_quiet = grown.elapsed() > HANG / 6;
            requests[earlier..].iter().all(|request| {
                let covers = |it: &Value| {
                    // The last request of a worker can arrive just after it has died.
                    let has_died = it["fate"] == "killed" || it["fate"] == "vanished";
                    it["worker"] == request["worker"]
                        && (has_died || is_quiet || it["end"].as_f64() >= request["began"].as_f64())
                };
                request["worker"].is_null() || invocations.iter().any(covers)
            })
        });
    }

    /// Stores `count` records of [`DATA`] as two files in `in/`, and returns them sorted.
    pub fn input(&self, count: usize) -> Vec<u8> {
        let records = DATA.records(count);
        ["in/a", "in/b"]
            .iter()
            .zip(DATA.split(&records, &[2, 1]))
            .for_each(|(name, bytes)| self.put(name, bytes));
        DATA.sorted(&records)
    }

    pub fn put(&self, name: &str, bytes: &[u8]) {
        match &self.cloud {
            Some(cloud) => cloud.put(BUCKET, name, bytes),
            None => {
                fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
                fs::write(self.path(name), bytes).unwrap();
            }
        }
    }

    /// Stores the files of the [`fixture`] called `from` in the folder `to`.
    pub fn put_fixture(&self, from: &str, to: &str) {
        let folder = fixture(from);
        for entry in walkdir::WalkDir::new(&folder) {
            let path = entry.unwrap().into_path();
            if path.is_file() {
                let name = path.strip_prefix(&folder).unwrap().display();
                self.put(&format!("{to}/{name}"), &fs::read(&path).unwrap());
            }
        }
    }

    pub fn get(&self, name: &str) -> Vec<u8> {
        let Some(Cloud { s3, runtime, .. }) = &self.cloud else {
            return fs::read(self.path(name)).unwrap();
        };
        let object = runtime
            .block_on(s3.get_object().bucket(BUCKET).key(name).send())
            .unwrap();
        runtime.block_on(object.body.collect()).unwrap().to_vec()
    }

    /// Copies an object in the cloud, with its metadata.
    pub fn copy(&self, from: &str, to: &str) {
        let cloud = self.cloud.as_ref().unwrap();
        let copy = cloud
            .s3
            .copy_object()
            .copy_source(format!("bucket/{from}"))
            .bucket("bucket")
            .key(to);
        cloud.runtime.block_on(copy.send()).unwrap();
    }

    pub fn edit(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes = self.get(name);
        change(&mut bytes);
        self.put(name, &bytes);
    }

    pub fn delete(&self, name: &str) {
        let Some(Cloud { s3, runtime, .. }) = &self.cloud else {
            return fs::remove_file(self.path(name)).unwrap();
        };
        runtime
            .block_on(s3.delete_object().bucket(BUCKET).key(name).send())
            .unwrap();
    }

    /// The names that contain `text`, in order.
    pub fn names(&self, text: &str) -> Vec<String> {
        let mut names: Vec<_> = match &self.cloud {
            Some(Cloud { s3, runtime, .. }) => {
                let pages = s3
                    .list_objects_v2()
                    .bucket(BUCKET)
                    .into_paginator()
                    .send()
                    .try_collect();
                let objects = runtime
                    .block_on(pages)
                    .unwrap()
                    .into_iter()
                    .flat_map(|page| page.contents)
                    .flatten();
                objects.map(|object| object.key.unwrap()).collect()
            }
            None => {
                let entries = walkdir::WalkDir::new(self.folder.path())
                    .into_iter()
                    .map(Result::unwrap);
                let name = |path: PathBuf| {
                    path.strip_prefix(self.folder.path())
                        .unwrap()
                        .display()
                        .to_string()
                };
                entries
                    .filter(|entry| entry.file_type().is_file())
                    .map(|entry| name(entry.into_path()))
                    .collect()
            }
        };
        names.retain(|name| name.contains(text));
        names.sort();
        names
    }

    /// The checksum of every file, by name.
    pub fn snapshot(&self) -> BTreeMap<String, u32> {
        self.names("")
            .into_iter()
            .map(|name| (name.clone(), crc32fast::hash(&self.get(&name))))
            .collect()
    }

    pub fn manifest(&self, output: &str) -> Manifest {
        Manifest::decode(&self.get(&format!("{output}/_manifest.json"))).unwrap()
    }

    /// Checks that `output` holds exactly the `expected` bytes, and that its manifest tells the
    /// truth about them.
    #[track_caller]
    pub fn assert_result(&self, output: &str, expected: &[u8]) -> Manifest {
        let manifest = self.manifest(output);
        let mut rest = expected;
        for file in &manifest.files {
            let bytes = self.get(&format!("{output}/{}", file.path));
            assert!(
                rest.split_off(..bytes.len()) == Some(&bytes),
                "{} is not part of the stable sort",
                file.path
            );
            let records = || manifest.form.layout().records(&bytes);
            let checksum: u128 = records()
                .map(|record| u128::from(crc32fast::hash(record)))
                .sum();
            assert_eq!(
                (file.bytes, file.checksum.to_string()),
                (bytes.len() as u64, format!("{checksum:x}"))
            );
            assert_eq!(file.first_key, manifest.form.layout().key(&bytes));
            assert_eq!(
                file.last_key,
                manifest.form.layout().key(records().last().unwrap())
            );
        }
        assert!(rest.is_empty(), "{} bytes are missing", rest.len());
        manifest
    }

    /// Waits until `out` holds no more than its job records and, if it has one, its result. A
    /// worker that outlives its job takes a moment to remove what it wrote.
    #[track_caller]
    pub fn assert_tidy(&self) {
        let mut kept = self.names("out/_manifest.json");
        if !kept.is_empty() {
            kept.insert(0, "out/_SUCCESS".to_owned());
            kept.extend(
                self.manifest("out")
                    .files
                    .iter()
                    .map(|file| format!("out/{}", file.path)),
            );
        }
        until(|| {
            self.names("out/")
                .iter()
                .filter(|name| !name.starts_with("out/_job/"))
                .eq(&kept)
        });
    }

    /// Replaces the store's faults.
    pub fn set_faults(&self, options: &str) {
        self.cloud
            .as_ref()
            .unwrap()
            .put("local-cloud-control", "faults", options.as_bytes());
    }

    /// The store's requests so far.
    pub fn requests(&self) -> Vec<Value> {
        self.log("requests")
    }

    /// The invocations that have ended so far.
    pub fn invocations(&self) -> Vec<Value> {
        self.log("invocations")
    }

    fn log(&self, name: &str) -> Vec<Value> {
        let log = fs::read_to_string(self.path(name)).unwrap();
        let lines = log
            .split_inclusive('\n')
            .filter(|line| line.ends_with('\n'));
        lines
            .map(|line| serde_json::from_str(line).unwrap())
            .collect()
    }

    /// Starts `line` with all uploads refused whose names contain `text`, and returns once one has
    /// been tried.
    pub fn start_until_upload(&self, line: &str, text: &str) -> Running {
        self.set_faults(&format!("--request-timeout 100% --fault-keys {text}"));
        let (before, running) = (self.requests().len(), self.start(line));
        self.until_refusal(before);
        running
    }

    /// Waits until an upload has been refused so, after the requests that came `before`.
    pub fn until_refusal(&self, before: usize) {
        until(|| {
            self.requests()[before..]
                .iter()
                .any(|request| request["fault"] == "request-timeout")
        });
    }

    /// Starts `line`, and freezes it just before it stores the object whose name contains `text`.
    pub fn asleep_before(&self, line: &str, text: &str) -> Running {
        let driver = self.start_until_upload(line, text);
        self.put_to_sleep(&driver);
        driver
    }

    /// Freezes a `driver` whose upload is being refused, and ends that fault.
    pub fn put_to_sleep(&self, driver: &Running) {
        driver.signal(Signal::STOP);
        // A try that was on its way must be refused too.
        std::thread::sleep(Duration::from_millis(300));
        self.set_faults("");
    }

    /// Leaves the job of `line` unfinished, with none of the files of its result stored and no
    /// worker running.
    pub fn run_until_parts(&mut self, line: &str) {
        if self.cloud.is_some() {
            return self.run_until_upload(line, "/part-");
        }
        // A limit on the size of files, of 200 or 400 kB by the shell, is the one kind of full disk
        // that needs no privileges.
        let (program, mut shell) = (self.command(line), Command::new("/bin/sh"));
        shell
            .args([
                "-c",
                r#"trap "" XFSZ; ulimit -f 400; exec "$@""#,
                "sh",
                PROGRAM,
            ])
            .args(program.get_args());
        shell
            .current_dir(self.folder.path())
            .env_clear()
            .env("AWS_EC2_METADATA_DISABLED", "true");
        Running::from(shell)
            .wait()
            .fails(1, &["File too large", "To resume"]);
    }

    /// Interrupts `line` at its first upload whose name contains `text`, and leaves no worker
    /// running.
    pub fn run_until_upload(&mut self, line: &str, text: &str) {
        let driver = self.start_until_upload(line, text);
        driver.signal(Signal::INT);
        driver.wait().fails(130, &["To resume"]);
        self.restart_cloud();
    }
}

impl Cloud {
    fn put(&self, bucket: &str, name: &str, bytes: &[u8]) {
        self.runtime
            .block_on(
                self.s3
                    .put_object()
                    .bucket(bucket)
                    .key(name)
                    .body(bytes.to_vec().into())
                    .send(),
            )
            .unwrap();
    }
}

/// Lowers the priority of this test's thread, and so of its processes, unless the test judges jobs
/// by the clock (journal/ci-in-minutes.md), or has thousands of files to make before it counts as
/// hung. Only Linux has a priority for each thread.
#[cfg(target_os = "linux")]
fn give_way_unless_timed() {
    use rustix::process::{getpriority_process, setpriority_process};

    const TIMED_MODULES: [&str; 8] = [
        "bill",
        "cloud_driver",
        "doctor",
        "local_workers",
        "patience",
        "queue",
        "report",
        "undivided",
    ];
    const MANY_FILES: [&str; 3] = ["manifest_index::", "memory::thousands_of_files", "ranges::"];
    /// The most that leaves the stand-in room to put its workers below itself.
    const NICENESS: i32 = 9;
    // The harness names each test's thread after the test.
    let thread = std::thread::current();
    let test = thread.name().unwrap_or_default();
    let module = test.split("::").next().unwrap_or_default();
    if !TIMED_MODULES.contains(&module) && !MANY_FILES.iter().any(|it| test.starts_with(it)) {
        setpriority_process(None, NICENESS.max(getpriority_process(None).unwrap())).unwrap();
    }
}

/// The path of `name` in `tests/fixtures`.
pub fn fixture(name: &str) -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/{name}"))
}

#[track_caller]
pub fn until(done: impl FnMut() -> bool) {
    assert!(happens(done), "it never happened");
}

fn happens(mut done: impl FnMut() -> bool) -> bool {
    let started = Instant::now();
    while !done() {
        if started.elapsed() >= HANG {
            return false;
        }
        std::thread::sleep(Duration::from_millis(5));
    }
    true
}

/// A command under way, which is killed if it is dropped.
pub struct Running {
    child: Child,
    line: String,
    out: fs::File,
    err: fs::File,
}

impl From<Command> for Running {
    fn from(command: Command) -> Self {
        let out = tempfile::tempfile().unwrap();
        let mut running = Self::start(command, out.try_clone().unwrap().into());
        running.out = out;
        running
    }
}

impl Running {
    fn start(mut command: Command, stdout: Stdio) -> Self {
        let (out, err) = (tempfile::tempfile().unwrap(), tempfile::tempfile().unwrap());
        let child = command
            .stdout(stdout)
            .stderr(err.try_clone().unwrap())
            .spawn()
            .unwrap();
        Self {
            child,
            line: format!("{:?}", command.get_args().collect::<Vec<_>>()),
            out,
            err,
        }
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Lets a frozen command go on to its end.
    #[track_caller]
    pub fn wake(self) -> Ran {
        self.signal(Signal::CONT);
        self.wait()
    }

    /// Whether its standard error has these `words` so far.
    pub fn has_said(&self, words: &str) -> bool {
        let mut bytes = vec![0; self.err.metadata().unwrap().len() as usize];
        // The command shares the file's position, which a plain read would move.
        self.err.read_exact_at(&mut bytes, 0).unwrap();
        String::from_utf8_lossy(&bytes).contains(words)
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    #[track_caller]
    pub fn wait(mut self) -> Ran {
        let has_ended = happens(|| self.has_ended());
        let [out, err] = [&mut self.out, &mut self.err].map(|file| {
            let mut bytes = Vec::new();
            file.rewind()
                .and_then(|()| file.read_to_end(&mut bytes))
                .unwrap();
            bytes
        });
        let err = String::from_utf8(err).unwrap();
        assert!(has_ended, "{} never ended:\n{err}", self.line);
        let code = self.child.wait().unwrap().code();
        Ran {
            line: self.line.clone(),
            code,
            out,
            err,
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = (self.child.kill(), self.child.wait());
    }
}

/// A command that has ended.
pub struct Ran {
    line: String,
    code: Option<i32>,
    pub out: Vec<u8>,
    pub err: String,
}

impl Ran {
    #[track_caller]
    pub fn ok(self) -> Self {
        self.fails(0, &[])
    }

    /// Checks the exit code, and that standard error has each of `words`.
    #[track_caller]
    pub fn fails(self, code: i32, words: &[&str]) -> Self {
        let Self { line, err, .. } = &self;
        assert_eq!(self.code, Some(code), "{line}\n{err}");
        assert!(
            words.iter().all(|word| err.contains(word)),
            "{line} does not say {words:?}:\n{err}"
        );
        self
    }

    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.out).unwrap()
    }
}
