//! The store's own copies, through the engine's client.

use std::time::{Duration, Instant};

use aws_sdk_s3::config::{BehaviorVersion, Credentials, IdentityCache, SharedCredentialsProvider};
use skysort_core::input::CrcKind;
use skysort_engine::aws::SdkConfig;
use skysort_engine::http::Tuning;
use skysort_engine::store::{PartCopy, StoreError, Stores};

use crate::world::World;

/// The catalogue of CRCs gives this for the digits from 1 to 9.
const CRC64_NVME_CHECK: u64 = 0xae8b_1486_0a79_9888;

#[test]
fn a_copy_gives_the_crc_of_its_source_at_the_stores_pace_and_leaves_nothing() {
    let world = World::cloud("--copy-rate 30B");
    let name = "a b+ü%20?";
    world.put(name, b"123456789");
    let (s3, runtime) = world.s3();
    let open_uploads = async || {
        let listed = s3.list_multipart_uploads().bucket("bucket").send().await;
        listed.unwrap().uploads().len()
    };
    let command = world.command("");
    let variable = |name: &str| {
        let (_, value) = command.get_envs().find(|it| it.0 == name).unwrap();
        value.unwrap().to_str().unwrap()
    };
    let (id, secret) = (
        variable("AWS_ACCESS_KEY_ID"),
        variable("AWS_SECRET_ACCESS_KEY"),
    );
    let keys = Credentials::new(id, secret, None, None, "test");
    let config = SdkConfig::builder()
        .behavior_version(BehaviorVersion::latest())
        .region(s3.config().region().cloned())
        .endpoint_url(variable("AWS_ENDPOINT_URL"))
        .credentials_provider(SharedCredentialsProvider::new(keys))
        .identity_cache(IdentityCache::lazy().build())
        .build();
    runtime.block_on(async {
        let (tuning, patience) = (Tuning::default(), Duration::from_secs(60));
        let stores = Stores::connect(&config, tuning, patience, Box::new(drop));
        let store = stores.open(&"s3://bucket/".parse().unwrap());
        let etag = store.head(name).await.unwrap().unwrap().etag;
        let part = PartCopy {
            number: 1,
            source: &store.url(name).parse().unwrap(),
            etag: &etag,
        };
        let copies = store.open_copies("copies").await.unwrap();
        let started = Instant::now();
        let crc = copies.copy(part).await.unwrap().unwrap();
        assert!(started.elapsed() >= Duration::from_millis(300));
        assert_eq!(
            (crc.kind, crc.value),
            (CrcKind::Crc64Nvme, CRC64_NVME_CHECK)
        );

        let etag = "\"other\"";
        let changed = copies.copy(PartCopy { etag, ..part }).await;
        assert!(matches!(changed, Err(StoreError::Changed(_))));
        assert_eq!(open_uploads().await, 1);
        copies.abort().await.unwrap();
        assert_eq!(open_uploads().await, 0);
        assert_eq!(stores.usage().requests.put, 3);
    });
    assert_eq!(world.names(""), [name]);
}
