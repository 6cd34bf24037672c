//! `skysort doctor`. How closely it measures is for `benches/doctor.py`: a busy machine can only
//! make these figures lower.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::world::{World, until};

const DOCTOR: &str = "doctor --duration 1s --input @in/ --input @in/a --output @out";
const SCRATCH: [&str; 2] = ["skysort-scratch-0", "skysort-scratch-1"];

/// The objects and the open uploads that are in `bucket`.
fn held(world: &World, bucket: &str) -> usize {
    let (s3, runtime) = world.s3();
    let objects = runtime.block_on(s3.list_objects_v2().bucket(bucket).send());
    let uploads = runtime.block_on(s3.list_multipart_uploads().bucket(bucket).send());
    objects.unwrap().contents().len() + uploads.unwrap().uploads().len()
}

fn failures(found: &Value) -> Vec<Value> {
    let checks = found["checks"].as_array().unwrap().iter();
    let failed = checks.filter(|it| !it["problem"].is_null());
    failed
        .map(|it| json!([it["who"], it["action"], it["on"]]))
        .collect()
}

#[test]
fn it_measures_each_size_and_plans_then_go_by_that() {
    let links = "--link 1GB --link-per-gib 8MB --shared-link --copy-rate 1MB";
    let world = World::cloud(&format!("--scratch-buckets 2 --memory 512MiB {links}"));
    let expected = world.input(50_000);
    let forecast = || {
        let preview = world
            .run("sort @in/ @out/ --dry-run --json --workers 1")
            .ok();
        preview.json()["seconds"].as_f64().unwrap()
    };
    let guessed = forecast();

    let found = world.run(&format!("{DOCTOR} --json")).ok().json();
    assert_eq!(failures(&found), [] as [Value; 0]);
    assert_eq!(
        json!([found["healthy"], found["kept"], found["quota"]]),
        json!([true, true, 8])
    );
    let number = |value: &Value| value.as_f64().unwrap();
    let sizes = found["sizes"].as_array().unwrap();
    assert_eq!(sizes.len(), 2);
    for (size, link) in sizes.iter().zip([3e6, 4e6]) {
        let download = number(&size["link_bytes_per_s"]["download"]);
        assert!(download > 0.0 && download < 2.0 * link, "{size}");
        assert!(number(&size["processors"]) > 0.0 && number(&size["processor_speed"]) > 0.0);
    }
    assert!(number(&found["copy_bytes_per_s"]) <= 1e6);
    assert_eq!(found["invocations"], world.invocations().len());
    assert_eq!(SCRATCH.map(|bucket| held(&world, bucket)), [0, 0]);
    assert_eq!(world.names(""), ["in/a", "in/b"]);

    // The input must come down a link of 4 MB a second, and go up again.
    assert!(forecast() > guessed + 1.0, "{guessed}");
    world.run("sort @in/ @out/").ok();
    world.assert_result("out", &expected);
}

#[test]
fn it_names_what_is_denied_and_to_whom_and_measures_elsewhere() {
    let world = World::cloud("--scratch-buckets 2 --link 4MB");
    let resources = ["", "/*"].map(|it| format!("arn:aws:s3:::{}{it}", SCRATCH[0]));
    let policy =
        json!({"Statement": [{"Effect": "Deny", "Action": "s3:*", "Resource": resources}]});
    let (s3, runtime) = world.s3();
    let request = s3.put_bucket_policy().bucket(SCRATCH[0]);
    (runtime.block_on(request.policy(policy.to_string()).send())).unwrap();

    let ran = world.run("doctor --duration 500ms --input @typo/ --json");
    let found = ran.fails(1, &["The first: you, s3:ListBucket"]).json();
    let denied = format!("s3://{}/", SCRATCH[0]);
    for who in ["you", "workers"] {
        for (action, on) in [
            ("s3:PutObject", &*denied),
            ("s3:ListBucket", &denied),
            ("find", "s3://bucket/typo/"),
        ] {
            assert!(
                failures(&found).contains(&json!([who, action, on])),
                "{found}"
            );
        }
    }
    assert_eq!(
        json!([found["healthy"], found["kept"]]),
        json!([false, true])
    );
}

#[test]
fn without_scratch_buckets_it_measures_in_an_output_or_says_that_it_needs_one() {
    let world = World::cloud("--link 4MB");
    let out = |ran: crate::world::Ran| String::from_utf8(ran.out).unwrap();
    let refused = out(world.run("doctor").fails(1, &["--output"]));
    assert!(refused.contains("FAILED: workers, measure"), "{refused}");
    let measured = out(world.run("doctor --duration 500ms --output @out/").ok());
    assert!(
        measured.contains("256 MiB") && measured.contains("planned by them"),
        "{measured}"
    );
    assert_eq!(held(&world, "bucket"), 0);
    world.run("doctor --output out/").fails(2, &["not in S3"]);
}

#[test]
fn neither_an_interrupt_nor_a_dead_worker_leaves_anything() {
    let world = World::cloud("--scratch-buckets 1 --link 4MB");
    let doctor = world.start("doctor --duration 1s");
    let has_source = |it: &Value| {
        it["key"]
            .as_str()
            .is_some_and(|key| key.ends_with("/source"))
    };
    until(|| world.requests().iter().any(has_source));
    doctor.signal(Signal::INT);
    doctor.wait().fails(130, &[]);
    until(|| world.invocations().len() == 2);
    assert_eq!(held(&world, SCRATCH[0]), 0);

    let world = World::cloud("--scratch-buckets 1 --kill-after-put 100% --kill-keys /source");
    let found = world.run("doctor --json").fails(1, &[]).json();
    let dead = json!(["you", "run a worker", "skysort with 256 MiB"]);
    assert_eq!(
        (failures(&found), &found["kept"]),
        (vec![dead], &json!(false))
    );
    assert_eq!(held(&world, SCRATCH[0]), 0);
}

#[test]
fn an_input_may_begin_with_a_page_of_empty_files() {
    let world = World::cloud("");
    for number in 0..1000 {
        world.put(&format!("in/{number:04}/_SUCCESS"), b"");
    }
    world.input(10);
    world.run(DOCTOR).ok();
}

/// Has it die with its workers, and then sorts into its output.
fn sort_after_its_death() -> World {
    let mut world = World::cloud("");
    let expected = world.input(1000);
    world.set_faults("--failed-delete 100% --fault-keys doctor-");
    let doctor = world.start("doctor --output @out/");
    until(|| !world.names("out/_work/").is_empty());
    drop(doctor);
    world.restart_cloud();
    assert_ne!(world.names("out/_work/"), [""; 0]);
    world.run("sort @in/ @out/").ok();
    world.assert_result("out", &expected);
    world
}

#[test]
fn what_it_leaves_when_it_dies_with_its_workers_does_not_block_a_sort() {
    sort_after_its_death();
}

#[test]
#[should_panic(expected = "known issue")]
fn nor_does_that_outlast_a_clean_up() {
    let world = sort_after_its_death();
    world.run("clean @out/").ok();
    assert!(world.names("/doctor-").is_empty(), "known issue");
}
