//! A survey in stretches finds what one surveyor of the whole input does.

use std::sync::Mutex;

use skysort_core::formats::manifest::{File, Manifest};
use skysort_core::input::Filter;
use skysort_core::input::taken::{List, Mark, Marks, Sieve, Volume, encode};
use skysort_core::records::RowEstimate;
use skysort_core::spec::JobSpec;

use super::*;
use crate::taken::name_of;

const TAKEN: &str = "s3://bucket/out/taken";
const FEW_FILES: Capacity = Capacity::of_files(3);

/// The objects of all buckets, by URL.
#[derive(Clone, Default)]
struct Cloud(Arc<Mutex<BTreeMap<String, Vec<u8>>>>);

/// The folder of a cloud with this URL.
struct View(Cloud, String);

#[async_trait]
impl Backend for View {
    async fn get(&self, name: &str, range: Range<u64>, _: Option<&str>) -> Result<Download, Fault> {
        let mut bytes = self.bytes(name)?;
        bytes.truncate(range.end as usize);
        let body = Cursor::new(bytes[range.start as usize..].to_vec());
        Ok(Download::new(bytes.len() as u64, ReadBody(body)))
    }

    async fn head(&self, name: &str) -> Result<Head, Fault> {
        let bytes = self.bytes(name)?.len() as u64;
        Ok(Head {
            bytes,
            ..Head::default()
        })
    }

    async fn list(&self, query: &Query, token: Option<&str>) -> Result<Page, Fault> {
        let mut page = Page::default();
        for (url, bytes) in self.0.0.lock().unwrap().iter() {
            let Some(rest) = url.strip_prefix(&format!("{}{}", self.1, query.prefix)) else {
                continue;
            };
            let path = url[self.1.len()..].to_owned();
            let is_passed = Some(&*path) <= token.or(query.after.as_deref());
            if is_passed || query.delimited && rest.contains('/') {
                continue;
            }
            if page.objects.len() == 4 {
                page.next = Some(page.objects[3].path.clone());
                break;
            }
            let bytes = bytes.len() as u64;
            page.objects.push(Object {
                path,
                bytes,
                ..Object::default()
            });
        }
        Ok(page)
    }

    async fn put(&self, name: &str, payload: &Payload, _: &Condition) -> Result<String, Fault> {
        let mut objects = self.0.0.lock().unwrap();
        objects.insert(format!("{}{name}", self.1), payload.to_vec());
        Ok(String::new())
    }

    async fn delete(&self, _: &[String]) -> Result<Vec<String>, Fault> {
        unreachable!("a survey deletes nothing")
    }

    fn hides_below_objects(&self) -> bool {
        true
    }
}

impl View {
    fn bytes(&self, name: &str) -> Result<Vec<u8>, Fault> {
        let objects = self.0.0.lock().unwrap();
        (objects.get(&format!("{}{name}", self.1)).cloned()).ok_or(Fault::Missing)
    }
}

impl Cloud {
    /// It has 30 files of one record in each of `in/a/`, `in/m/` and `in/z/`.
    fn new() -> Self {
        let cloud = Self::default();
        for folder in ["a/f", "m/f", "z/f"] {
            cloud.put_many(folder, 100);
        }
        cloud
    }

    fn put(&self, name: &str, bytes: &[u8]) -> &Self {
        (self.0.lock().unwrap()).insert(format!("s3://bucket/in/{name}"), bytes.to_vec());
        self
    }

    fn put_many(&self, prefix: &str, bytes: usize) -> &Self {
        (0..30).fold(self, |_, number| {
            self.put(&format!("{prefix}{number:02}"), &vec![0; bytes])
        })
    }

    fn remove(&self, ending: &str) -> &Self {
        self.0
            .lock()
            .unwrap()
            .retain(|url, _| !url.ends_with(ending));
        self
    }

    /// Stores a result of 30 parts in `in/r/`.
    fn put_result(&self) -> &Self {
        let part = |number: u8| {
            let path = format!("part-0123456789ab-{number:08}.dat");
            self.put(&format!("r/{path}"), &[0; 100]);
            let key = format!("{number:020x}");
            let file = serde_json::json!({
                "path": path, "bytes": 100, "records": 1, "checksum": "0", "first_key": key, "last_key": key,
            });
            serde_json::from_value::<File>(file).unwrap()
        };
        let manifest = serde_json::json!({
            "format": 1, "records": 30, "bytes": 3000, "checksum": "0", "skipped": [],
            "record_size": 100, "key_offset": 0, "key_size": 10,
            "files": Vec::from_iter((0..30).map(part)),
        });
        let manifest: Manifest = serde_json::from_value(manifest).unwrap();
        self.put("r/_manifest.json", &manifest.encode())
    }

    /// Looks into the INPUTs among `words`, where `+` starts a pattern that includes and `-` one that excludes.
    async fn inquire(
        &self,
        words: &str,
        (pinned, sieve): (Option<&Files>, Option<Sieve>),
        capacity: Capacity,
    ) -> (Inquiry, Stores, Store) {
        let cloud = self.clone();
        let backends = move |it: &Location| {
            let url = format!("{}/", it.to_string().trim_end_matches('/'));
            Arc::new(View(cloud.clone(), url)) as Arc<dyn Backend>
        };
        let stores = &Stores::with_backends(backends, Duration::from_secs(1), Box::new(drop), 0);
        let output = &stores.open(&"s3://bucket/out/".parse().unwrap());
        let patterns = |sign| {
            (words.split(' '))
                .filter_map(|it| it.strip_prefix(sign)?.parse().ok())
                .collect()
        };
        let filter = Filter {
            roster: None,
            include: patterns('+'),
            exclude: patterns('-'),
        };
        let names = words.split(' ').filter(|it| it.starts_with("in"));
        let urls = Vec::from_iter(names.map(|it| format!("s3://bucket/{it}")));
        let table = words.split_once(" where ").map(|(_, condition)| {
            let mut spec = JobSpec::default();
            spec.order.by = vec!["id".parse().unwrap()];
            spec.transform.condition = Some(condition.parse().unwrap());
            spec.table_request().unwrap()
        });
        let inputs = &Inputs {
            locations: urls.iter().map(|it| it.parse().unwrap()).collect(),
            filter: filter.clone(),
            table: table.clone(),
        };
        let mut inquiry = Inquiry::new(SurveyTask {
            inputs: urls,
            filter,
            layout: table
                .as_ref()
                .map_or(Layout::default(), |_| RowEstimate::default().into()),
            table,
            pinned: pinned.cloned(),
            keep: true,
            stretch: None,
            sieve: sieve.map(Box::new),
        });
        let waivers = Waivers::ALL;
        (inquiry
            .work_through(stores, output, inputs, waivers, capacity)
            .await)
            .unwrap();
        (inquiry, stores.clone(), output.clone())
    }

    async fn survey(
        &self,
        words: &str,
        pinned: Option<&Files>,
        capacity: Capacity,
    ) -> Result<(Survey, Vec<InputFile>), String> {
        let (inquiry, stores, output) = self.inquire(words, (pinned, None), capacity).await;
        let survey = inquiry
            .conclude(&stores, Waivers::ALL)
            .await
            .map_err(|it| it.to_string())?;
        let files = read_pinned(&output, "", &survey.files.window(0..u64::MAX)).await;
        Ok((survey, files.unwrap_or_default()))
    }

    /// Has a table take all its files, in volumes of seven.
    fn take_all(&self) -> &Self {
        let mut objects = self.0.lock().unwrap();
        let mut list = List::default();
        for (number, files) in Vec::from_iter(objects.clone()).chunks(7).enumerate() {
            let marks = Marks::from_iter(files.iter().map(|(url, bytes)| {
                let (bytes, etag, crc64) = (bytes.len() as u64, String::new(), None);
                (
                    url.clone(),
                    Mark {
                        bytes,
                        etag,
                        crc64,
                        stored_crc: None,
                    },
                )
            }));
            let url = format!("{TAKEN}-{number}/{}", name_of(&encode(&marks)));
            objects.insert(url.clone(), encode(&marks));
            let (first, last) = (files[0].0.clone(), files[files.len() - 1].0.clone());
            list.volumes.push(Volume {
                url,
                bytes: 0,
                files: files.len(),
                first,
                last,
            });
        }
        let list = encode(&list);
        objects.insert(format!("{TAKEN}/{}", name_of(&list)), list);
        self
    }

    /// The URLs of the files that this table lacks.
    async fn new_files(&self, words: &str, capacity: Capacity) -> Result<Vec<String>, Refusal> {
        let is_list = |url: &&String| url.starts_with(&format!("{TAKEN}/"));
        let list = self.0.lock().unwrap().keys().find(is_list).cloned();
        assert!(list.is_some());
        let inquired = self.inquire(words, (None, Some(Sieve { list })), capacity);
        let Roster { folder, files, .. } = inquired.await.0.into_new_files()?.unwrap();
        Ok(Vec::from_iter(
            files.iter().map(|it| folder.clone() + &it.path),
        ))
    }

    /// Checks that stretches give what one surveyor does, and that this is as `expected`.
    async fn check(&self, words: &str, expected: &str) {
        let mut outcomes = Vec::new();
        for capacity in [Capacity::ANY, FEW_FILES] {
            outcomes.push(match self.survey(words, None, capacity).await {
                Ok((it, files)) => {
                    assert_eq!(
                        it.files.lists().len() > 1,
                        capacity.files == FEW_FILES.files
                    );
                    let rest = (it.folder, it.shares, it.skipped.names, it.largest, &files);
                    format!(
                        "{} files, {} skipped {rest:?}",
                        files.len(),
                        it.skipped.count
                    )
                }
                Err(error) => error,
            });
        }
        assert_eq!(outcomes[0], outcomes[1], "{words}");
        assert!(outcomes[0].contains(expected), "{words}: {}", outcomes[0]);
    }
}

#[tokio::test]
async fn the_same_files_count_in_the_same_order() {
    let cloud = Cloud::new();
    cloud
        .put_many("m/.crc", 8)
        .put_many("_old/f", 100)
        .put_many("é/🦀", 100);
    cloud
        .put("", &[])
        .put("m/", &[])
        .put("m/f1", &[0; 300])
        .put("z/f99", &[]);
    for (words, expected) in [
        ("in/", "122 files, 60 skipped"),
        ("in/z/ in/m/f07 in/a", "62 files, 0 skipped"),
        ("in/ in/_old/", "152 files, 30 skipped"),
        ("in/ +a/f00 +z/f2* -*9", "10 files, 0 skipped"),
        ("in/ +a/* +b/*", "no file matches the pattern `b/*`"),
        ("in/ -*", "the patterns leave none"),
        ("in/a/ in/b/", "in/b/ does not exist"),
        ("in/ in/m/f17", "in/m/f17 is named twice"),
        ("in/ in/z/ +*f13", "in/z/f13 is named twice"),
    ] {
        cloud.check(words, expected).await;
    }
}

#[tokio::test]
async fn a_sign_in_one_stretch_speaks_of_the_files_of_another() {
    let removal = br#"{"added":[],"removed":["f23"]}"#;
    for (name, bytes, words, expected) in [
        ("m/_delta_log/0.json", &b"{}"[..], "in/ +*23", "Delta Lake"),
        ("m/_delta_log/0.json", b"{}", "in/ -m/*", "60 files"),
        ("m/_committed_7", removal, "in/", "in/m/f23"),
        ("m/f137", b"ragged", "in/", "in/m/f137 has 6 bytes"),
        ("m/folder", b"", "in/", "may mark a folder"),
    ] {
        Cloud::new().put(name, bytes).check(words, expected).await;
    }
    Cloud::new()
        .put_many("_v=1/f", 100)
        .check("in/", "_v=1/")
        .await;
    Cloud::new()
        .put_many("e/f", 0)
        .check("in/", "120 files")
        .await;
}

#[tokio::test]
async fn a_result_that_spans_stretches_is_held_to_its_manifest() {
    let cloud = Cloud::new();
    cloud
        .put_result()
        .check("in/", "120 files, 0 skipped")
        .await;
    cloud.check("in/r/", "proof: Some").await;
    cloud.check("in/ -r/*", "90 files").await;
    cloud
        .check("in/ -*002?.dat", "only some of the files")
        .await;
    let stray = "r/part-0123456789ab-00000099.dat";
    cloud
        .put(stray, &[0; 100])
        .check("in/", "00000099.dat")
        .await;
    cloud
        .remove(stray)
        .remove("0017.dat")
        .check("in/", "00000017.dat")
        .await;
}

#[tokio::test]
async fn a_changed_input_is_told_by_its_first_other_file() {
    type Change = fn(&Cloud) -> &Cloud;
    let changes: [(Change, _); 7] = [
        (|it| it.put_many("m/.crc", 8), None),
        (
            |it| it.put("m/f17", &[0; 200]),
            Some("in/m/f17 has changed"),
        ),
        (
            |it| it.put("m/f19b", &[0; 100]),
            Some("in/m/f19b is not part"),
        ),
        (|it| it.put_many("n/f", 100), Some("in/n/f00 is not part")),
        (|it| it.put("zz", &[0; 100]), Some("in/zz is not part")),
        (
            |it| it.remove("m/f19"),
            Some("also has s3://bucket/in/m/f19"),
        ),
        (
            |it| it.remove("z/f29"),
            Some("also has s3://bucket/in/z/f29"),
        ),
    ];
    for (change, expected) in changes {
        for first_capacity in [FEW_FILES, Capacity::ANY] {
            let cloud = Cloud::new();
            let pinned = cloud
                .survey("in/", None, first_capacity)
                .await
                .unwrap()
                .0
                .files;
            let (now, _) = change(&cloud)
                .survey("in/", Some(&pinned), FEW_FILES)
                .await
                .unwrap();
            match (now.difference, expected) {
                (Some(found), Some(expected)) => assert!(found.contains(expected), "{found}"),
                (None, None) => assert_eq!(now.files, pinned),
                other => panic!("{other:?}"),
            }
        }
    }
}

#[tokio::test]
async fn lost_lists_are_stored_again_and_other_inputs_may_name_the_same_files() {
    let cloud = Cloud::new();
    let (first, files) = cloud.survey("in/", None, FEW_FILES).await.unwrap();
    cloud.remove(".list");
    for words in ["in/", "in/a/ in/m/ in/z/"] {
        let (again, same) = cloud
            .survey(words, Some(&first.files), FEW_FILES)
            .await
            .unwrap();
        assert_eq!((again.difference, &same), (None, &files));
    }
}

#[tokio::test]
async fn a_sieve_passes_the_late_files_and_refuses_a_changed_one() {
    for capacity in [Capacity::ANY, FEW_FILES] {
        let cloud = Cloud::new();
        cloud.take_all().remove("m/f20");
        for late in ["a/e", "m/f155", "z/g"] {
            cloud.put(late, &[0; 100]);
        }
        for (words, expected) in [
            ("in/", "a/e m/f155 z/g"),
            ("in/m/", "m/f155"),
            ("in/z/ in/m/f07 in/m/f155 in/a", "z/g m/f155 a/e"),
            ("in/ -m/*", "a/e z/g"),
            ("in/ +a/f*", ""),
        ] {
            let urls = expected
                .split_whitespace()
                .map(|it| format!("s3://bucket/in/{it}"));
            assert_eq!(cloud.new_files(words, capacity).await, Ok(urls.collect()));
        }
        let changed = cloud
            .put("m/f17", &[0; 200])
            .new_files("in/", capacity)
            .await;
        let url = "s3://bucket/in/m/f17".to_owned();
        assert_eq!(changed, Err(Refusal::ChangedSinceTaken(url)));
        let volume = format!("{TAKEN}-1/");
        cloud
            .0
            .lock()
            .unwrap()
            .retain(|url, _| !url.starts_with(&volume));
        let unknown = cloud.new_files("in/a/", capacity).await;
        assert!(matches!(unknown, Err(Refusal::TakenUnknown(_))));
    }
}

#[tokio::test]
async fn no_stretch_keeps_a_file_that_is_ruled_out_unless_all_are() {
    let cloud = Cloud::default();
    for number in 0..60 {
        let name = format!("day={}/{number}.csv", ["a", "b", "c"][number % 3]);
        cloud.put(&name, b"id,n\n1,2\n");
        cloud.put(&format!("day=d/{number}.csv"), b"");
    }
    for (day, count) in [("b", 20), ("x", 1)] {
        let words = format!("in/ where day='{day}'");
        let (survey, files) = cloud.survey(&words, None, FEW_FILES).await.unwrap();
        assert_eq!(files.len(), count);
        cloud.put(&format!("day=c/{day}.csv"), b"id,n\n");
        let again = cloud.survey(&words, Some(&survey.files), FEW_FILES).await;
        assert_eq!(again.unwrap().0.difference, None);
    }
}

#[tokio::test]
async fn no_stretch_skips_a_file_by_a_column_that_its_rows_have() {
    let cloud = Cloud::default();
    for number in 0..60 {
        let name = format!("day={}/{number}.jsonl", ["a", "b", "c"][number % 3]);
        cloud.put(&name, b"{\"id\":1,\"day\":\"b\"}\n");
    }
    for capacity in [Capacity::ANY, FEW_FILES] {
        let surveyed = cloud.survey("in/ where day='b'", None, capacity).await;
        assert_eq!(surveyed.unwrap().1.len(), 60);
    }
}
