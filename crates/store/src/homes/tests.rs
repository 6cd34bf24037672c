//! Homes, on a store in memory whose places fail as each test says.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use skysort_core::names::{JobId, Scratch};
use tokio::time::{Instant, sleep};

use crate::scripted::{PATIENCE, SECOND};
use crate::*;

const JOB: JobId = JobId([0; 6]);
const NAME: &str = "_work/000000000000/runs-0/00000000";

type Failure = Box<dyn FnMut(&str) -> Option<Fault> + Send>;

#[derive(Default)]
struct Cloud {
    objects: BTreeMap<String, Vec<u8>>,
    failure: Option<Failure>,
    /// A bucket that never answers.
    silent: String,
    /// One that serves all but downloads.
    unreadable: String,
    /// How much longer every request takes.
    lag: Duration,
    requests: usize,
}

#[derive(Clone, Default)]
struct Folder {
    cloud: Arc<Mutex<Cloud>>,
    prefix: String,
}

impl Folder {
    fn client(&self, count: u32) -> Store {
        let cloud = self.cloud.clone();
        let open = move |folder: &Location| -> Arc<dyn Backend> {
            let (cloud, prefix) = (cloud.clone(), folder.to_string());
            Arc::new(Self { cloud, prefix })
        };
        let stores = Stores::with_backends(open, PATIENCE, Box::new(drop), 0);
        let scratch = Scratch {
            prefix: "scratch".to_owned(),
            count,
            owner: None,
        };
        (stores.open(&"s3://bucket/".parse().unwrap())).with_scratch(JOB, &scratch)
    }

    fn fail(&self, failure: impl FnMut(&str) -> Option<Fault> + Send + 'static) {
        self.cloud.lock().unwrap().failure = Some(Box::new(failure));
    }

    /// Fails every request for the first home of [`NAME`], and in its bucket if that is a scratch one.
    fn kill_first_home(&self, count: u32, fault: fn() -> Fault) {
        let url = self.client(count).url(NAME);
        let bucket = url.strip_suffix(NAME).unwrap().to_owned();
        self.fail(move |it| (it == url || count > 0 && it.starts_with(&bucket)).then(fault));
    }

    fn urls(&self) -> Vec<String> {
        self.cloud.lock().unwrap().objects.keys().cloned().collect()
    }

    async fn serve<T>(
        &self,
        name: &str,
        answer: impl FnOnce(&mut BTreeMap<String, Vec<u8>>, String) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let lag = self.cloud.lock().unwrap().lag;
        sleep(Duration::from_millis(30) + lag).await;
        if self.cloud.lock().unwrap().silent == self.prefix {
            std::future::pending::<()>().await;
        }
        let (cloud, url) = (&mut *self.cloud.lock().unwrap(), self.prefix.clone() + name);
        cloud.requests += 1;
        match cloud.failure.as_mut().and_then(|failure| failure(&url)) {
            Some(fault) => Err(fault),
            None => answer(&mut cloud.objects, url),
        }
    }
}

#[async_trait]
impl Backend for Folder {
    async fn get(&self, name: &str, _: Range<u64>, _: Option<&str>) -> Result<Download, Fault> {
        if self.cloud.lock().unwrap().unreadable == self.prefix {
            return Err(broken());
        }
        let bytes = self.serve(name, |objects, url| {
            objects.get(&url).cloned().ok_or(Fault::Missing)
        });
        let bytes = std::io::Cursor::new(bytes.await?);
        Ok(Download::new(bytes.get_ref().len() as u64, ReadBody(bytes)))
    }

    async fn head(&self, name: &str) -> Result<Head, Fault> {
        let head = self.serve(name, |objects, url| {
            objects
                .get(&url)
                .map(|_| Head::default())
                .ok_or(Fault::Missing)
        });
        head.await
    }

    async fn put(&self, name: &str, payload: &Payload, _: &Condition) -> Result<String, Fault> {
        let bytes = payload.to_vec();
        self.serve(name, |objects, url| Ok(objects.insert(url, bytes)))
            .await?;
        Ok(String::new())
    }

    async fn uploads(
        &self,
        name: &str,
        _after: Option<&crate::OpenUpload>,
    ) -> Result<(Vec<crate::OpenUpload>, bool), Fault> {
        self.serve(name, |_, _| Ok((Vec::new(), false))).await
    }

    fn shows_progress(&self) -> bool {
        true
    }

    async fn list(&self, query: &Query, _: Option<&str>) -> Result<Page, Fault> {
        let object = |url: &String| Object {
            path: url[self.prefix.len()..].to_owned(),
            ..Object::default()
        };
        let page = self.serve(&query.prefix, |objects, prefix| {
            let urls = objects.keys().filter(|it| it.starts_with(&prefix));
            Ok(Page {
                objects: urls.map(object).collect(),
                ..Page::default()
            })
        });
        page.await
    }

    async fn delete(&self, names: &[String]) -> Result<Vec<String>, Fault> {
        for name in names {
            self.serve(name, |objects, url| Ok(objects.remove(&url)))
                .await?;
        }
        Ok(Vec::new())
    }
}

fn broken() -> Fault {
    Fault::Transient("500".to_owned())
}

async fn write(store: &Store, bytes: &[u8]) {
    let payload = bytes.to_vec().into();
    assert!(store.put(NAME, &payload, &Condition::Absent).await.unwrap());
}

async fn read(store: &Store) -> Option<Vec<u8>> {
    optional(store.fetch(NAME, 0..END, |it| Ok(it.to_vec())).await).unwrap()
}

#[tokio::test(start_paused = true)]
async fn while_all_is_well_each_operation_is_one_request() {
    let folder = Folder::default();
    let store = folder.client(16);
    assert_eq!(read(&store.at_a_glance()).await, None);
    write(&store, b"run").await;
    assert_eq!(read(&store).await.unwrap(), b"run");
    store.delete(&[NAME.to_owned()]).await.unwrap();
    assert_eq!(folder.cloud.lock().unwrap().requests, 4);
}

#[tokio::test(start_paused = true)]
async fn an_object_moves_out_of_a_failing_home_and_is_found_before_and_after_it_heals() {
    let faults: [fn() -> Fault; 4] = [
        broken,
        || Fault::NoBucket,
        || Fault::Denied("403".to_owned()),
        || Fault::Refused("403".to_owned()),
    ];
    for (count, fault) in [0, 1, 2, 16]
        .into_iter()
        .flat_map(|n| faults.map(|it| (n, it)))
    {
        let folder = Folder::default();
        folder.kill_first_home(count, fault);
        let started = Instant::now();
        write(&folder.client(count), b"run").await;
        assert_eq!(read(&folder.client(count)).await.unwrap(), b"run");
        assert!(started.elapsed() < SECOND, "{count}, {:?}", fault());
        for _ in ["dead", "healed"] {
            let store = folder.client(count);
            let listed = store.objects(&JOB.work_folder()).await.unwrap();
            assert_eq!(Vec::from_iter(listed.iter().map(|it| &it.path)), [NAME]);
            assert_eq!(read(&store).await.unwrap(), b"run");
            folder.fail(|_| None);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_object_in_a_dead_home_is_lost_within_seconds_and_can_be_made_again() {
    let folder = Folder::default();
    let store = folder.client(8);
    write(&store, b"old").await;
    folder.kill_first_home(8, broken);
    let started = Instant::now();
    assert_eq!(read(&store).await, None);
    assert!((SECOND..4 * SECOND).contains(&started.elapsed()));
    store.replace(NAME, &b"new".to_vec().into()).await.unwrap();
    assert_eq!(read(&store).await.unwrap(), b"new");

    let swept = store.delete_all(&JOB.work_folder()).await;
    assert!(matches!(swept, Err(StoreError::Dead(..))), "{swept:?}");
    assert_eq!(folder.urls(), [store.url(NAME)]);
    folder.fail(|_| None);
    assert_eq!(store.delete_all(&JOB.work_folder()).await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_dead_bucket_that_has_many_of_the_homes_is_waited_for_once() {
    let folder = Folder::default();
    let store = folder.client(2);
    write(&store, b"old").await;
    folder.kill_first_home(2, broken);
    let started = Instant::now();
    assert_eq!(read(&store).await, None);
    assert!((SECOND..4 * SECOND).contains(&started.elapsed()));
}

#[tokio::test(start_paused = true)]
async fn neither_an_outage_nor_a_busy_home_moves_or_loses_anything() {
    for is_outage in [true, false] {
        let folder = Folder::default();
        let store = folder.client(8);
        let trouble = || {
            let (url, end) = (store.url(NAME), Instant::now() + 45 * SECOND);
            folder.fail(move |it| match is_outage {
                _ if Instant::now() > end => None,
                true => Some(broken()),
                false => (it == url).then_some(Fault::Throttled),
            });
        };
        trouble();
        write(&store, b"run").await;
        assert_eq!(folder.urls(), [store.url(NAME)]);
        trouble();
        assert_eq!(read(&store).await.unwrap(), b"run");
    }
}

#[tokio::test(start_paused = true)]
async fn failures_at_random_lose_nothing() {
    use rand::{Rng, SeedableRng};
    let folder = Folder::default();
    let store = folder.client(8);
    write(&store, b"run").await;
    let mut dice = rand::rngs::SmallRng::seed_from_u64(1);
    folder.fail(move |_| dice.random_bool(0.3).then(broken));
    for _ in 0..2000 {
        assert_eq!(read(&store).await.unwrap(), b"run");
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_bucket_is_given_up_long_before_patience_ends() {
    let folder = Folder::default();
    let store = folder.client(8);
    folder.cloud.lock().unwrap().silent = store.url(NAME).replace(NAME, "");
    let mut started = Instant::now();
    let mut took = || std::mem::replace(&mut started, Instant::now()).elapsed();
    write(&store, b"run").await;
    assert!(took() < 13 * SECOND);
    assert_eq!(read(&folder.client(8)).await.unwrap(), b"run");
    assert!(took() < 5 * SECOND);
    assert_eq!(store.objects(&JOB.work_folder()).await.unwrap().len(), 1);
    assert!(took() < 15 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn two_errors_with_a_long_busy_time_between_them_lose_nothing() {
    let folder = Folder::default();
    let store = folder.client(8);
    write(&store, b"run").await;
    let url = store.url(NAME);
    let trouble = || {
        let bucket = url.replace(NAME, "");
        let fault = |tries| {
            if tries % 20 == 1 {
                broken()
            } else {
                Fault::Throttled
            }
        };
        let mut faults = (0..50).map(fault);
        folder.fail(move |it| it.starts_with(&bucket).then(|| faults.next())?);
    };
    trouble();
    assert_eq!(read(&store).await.unwrap(), b"run");
    trouble();
    assert_eq!(store.objects(&JOB.work_folder()).await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_thorough_listing_outwaits_a_bucket_that_fails_for_a_few_seconds() {
    let folder = Folder::default();
    let store = folder.client(8);
    write(&store, b"run").await;
    for (store, count) in [(store.thoroughly(), 1), (store, 0)] {
        let bucket = store.url(NAME).replace(NAME, "");
        let end = Instant::now() + 4 * SECOND;
        folder.fail(move |it| (it.starts_with(&bucket) && Instant::now() < end).then(broken));
        assert_eq!(
            store.objects(&JOB.work_folder()).await.unwrap().len(),
            count
        );
    }
}

/// A HEAD's 503 does not say whether its home is busy or broken.
#[tokio::test(start_paused = true)]
async fn a_head_tells_a_storm_of_refusals_from_one_home_that_refuses() {
    let folder = Folder::default();
    let store = folder.client(8);
    write(&store, b"run").await;
    // The witnesses are lucky six times in a row.
    let (url, end) = (store.url(NAME), Instant::now() + 45 * SECOND);
    let mut others = (0..7).cycle();
    folder.fail(move |it| {
        let is_refused = it == url || others.next() == Some(6);
        (is_refused && Instant::now() < end).then_some(Fault::Throttled)
    });
    assert!(store.head(NAME).await.unwrap().is_some());
    folder.kill_first_home(8, || Fault::Throttled);
    let started = Instant::now();
    assert!(store.head(NAME).await.unwrap().is_none());
    assert!(started.elapsed() < 20 * SECOND, "{:?}", started.elapsed());
}

#[tokio::test(start_paused = true)]
async fn one_silent_head_in_a_storm_of_refusals_loses_no_object() {
    for silent_s in 10..30 {
        let folder = Folder::default();
        let store = folder.client(8);
        write(&store, b"run").await;
        let (url, end) = (store.url(NAME), Instant::now() + (silent_s + 1) * SECOND);
        let bucket = url.strip_suffix(NAME).unwrap().to_owned();
        let mut others = (0..7).cycle();
        folder.fail(move |it| {
            let is_refused = it == url || others.next() == Some(6);
            (is_refused && Instant::now() < end).then_some(Fault::Throttled)
        });
        let hang = async {
            sleep(silent_s * SECOND).await;
            folder.cloud.lock().unwrap().silent = bucket;
            sleep(2 * SECOND).await;
            folder.cloud.lock().unwrap().silent.clear();
        };
        let (head, ()) = tokio::join!(store.head(NAME), hang);
        assert!(head.unwrap().is_some(), "silent after {silent_s} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_user_who_may_not_list_uploads_still_cleans_up_at_once() {
    for buckets in [0, 4] {
        let folder = Folder::default();
        let denial = || Fault::Denied("access is denied".to_owned());
        folder.fail(move |url| url.ends_with("/copies").then(denial));
        let started = Instant::now();
        folder.client(buckets).abort_all_copies().await.unwrap();
        assert!(started.elapsed() < SECOND);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repair_passes_over_a_bucket_that_serves_no_downloads() {
    let folder = Folder::default();
    let store = folder.client(2);
    write(&store, b"old").await;
    folder.cloud.lock().unwrap().unreadable = store.url(NAME).replace(NAME, "");
    assert_eq!(read(&store).await, None);
    store.replace(NAME, &b"new".to_vec().into()).await.unwrap();
    assert_eq!(read(&store).await.unwrap(), b"new");
}

#[tokio::test(start_paused = true)]
async fn an_object_in_a_silent_bucket_is_lost_without_a_wait_for_its_queue() {
    let folder = Folder::default();
    let store = folder.client(8);
    write(&store, b"run").await;
    read(&store).await.unwrap();
    folder.cloud.lock().unwrap().silent = store.url(NAME).replace(NAME, "");
    let started = Instant::now();
    assert_eq!(read(&store).await, None);
    assert!(started.elapsed() < 20 * SECOND, "{:?}", started.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_write_to_a_store_that_is_slow_throughout_takes_one_lag() {
    for lag in [3, 8, 15, 30].map(|it| it * SECOND) {
        let folder = Folder::default();
        folder.cloud.lock().unwrap().lag = lag;
        let (store, started) = (folder.client(8), Instant::now());
        write(&store, b"record").await;
        assert!(started.elapsed() < lag + SECOND, "{:?}", started.elapsed());
        assert_eq!(folder.urls(), [store.url(NAME)]);
    }
}
