//! Buckets, functions and networks as a first day on AWS finds them.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use aws_sdk_s3::types::{
    BucketVersioningStatus, Payer, RequestPaymentConfiguration, ServerSideEncryption,
    ServerSideEncryptionByDefault, ServerSideEncryptionConfiguration, ServerSideEncryptionRule,
    VersioningConfiguration,
};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::world::{PROGRAM, Running, SMALL_CELLS, World, until};

fn sort(options: &str) -> String {
    format!("sort @in @out --passes 2 {SMALL_CELLS} {options}")
}

fn keys(world: &World, bucket: &str) -> Vec<String> {
    let (s3, runtime) = world.s3();
    let page = runtime.block_on(s3.list_objects_v2().bucket(bucket).send());
    let objects = page.unwrap().contents.into_iter().flatten();
    objects.map(|object| object.key.unwrap()).collect()
}

/// Denies every write whose encryption header meets `condition`.
fn deny_writes(world: &World, condition: Value) {
    let policy = json!({"Version": "2012-10-17", "Statement": [{
        "Effect": "Deny", "Principal": "*", "Action": "s3:PutObject",
        "Resource": "arn:aws:s3:::bucket/*", "Condition": condition,
    }]});
    let (s3, runtime) = world.s3();
    let request = s3.put_bucket_policy().bucket("bucket");
    let request = request.policy(policy.to_string());
    runtime.block_on(request.send()).unwrap();
}

/// The algorithm and the KMS key of the first file of the result.
fn encryption_of_result(world: &World) -> (ServerSideEncryption, Option<String>) {
    let key = format!("out/{}", world.manifest("out").files[0].path);
    let (s3, runtime) = world.s3();
    let head = runtime.block_on(s3.head_object().bucket("bucket").key(key).send());
    let head = head.unwrap();
    (head.server_side_encryption.unwrap(), head.ssekms_key_id)
}

#[test]
fn a_slip_in_the_output_is_refused_and_nothing_is_made() {
    let world = World::local();
    world.input(100);
    let before = world.names("");
    for output in ["out ", "out/*", "a//b", "-", "~/x"] {
        for line in ["sort in", "gen --size 1kB"] {
            let mut command = world.command(line);
            command.arg(output);
            let quoted = format!("{output:?}");
            Running::from(command).wait().fails(2, &[&quoted]);
        }
    }
    assert_eq!(world.names(""), before);
}

#[test]
fn a_driver_that_starts_in_an_outage_waits_for_its_end() {
    let world = World::cloud("");
    let expected = world.input(1000);
    world.set_faults("--slow-down 0% --internal-error 100%");
    let before = world.requests().len();
    let driver = world.start("sort @in @out --patience 5m");
    // Longer than the 10 s that a store which had never answered used to get.
    until(|| {
        let requests = &world.requests()[before..];
        let mut times = requests.iter().filter(|it| it["status"] == 500);
        let at = |request: Option<&Value>| request.and_then(|it| it["at"].as_f64());
        let span = at(times.next()).zip(at(times.next_back()));
        span.is_some_and(|(first, last)| last - first > 12.0)
    });
    world.set_faults("");
    driver.wait().ok();
    world.assert_result("out", &expected);
}

#[test]
fn uploads_that_hang_are_made_again() {
    let world = World::cloud("");
    let expected = world.input(50_000);
    world.set_faults("--hang-upload 100% --fault-keys /part-");
    let driver = world.start(&sort(""));
    let has_hung = |request: &Value| request["fault"] == "hang-upload";
    until(|| world.requests().iter().any(has_hung));
    world.set_faults("");
    driver.wait().ok();
    world.assert_result("out", &expected);
}

#[test]
fn uploads_that_always_hang_stop_the_job_with_that_cause() {
    let world = World::cloud("");
    let expected = world.input(50_000);
    world.set_faults("--hang-upload 100% --fault-keys /part-");
    let line = sort("--patience 3s");
    world.run(&line).fails(1, &["an upload stalled"]);
    world.set_faults("");
    // The resume would adopt workers whose uploads still hang.
    world.settle();
    world.run(&line).ok();
    world.assert_result("out", &expected);
}

#[test]
fn a_new_role_is_waited_for() {
    let world = World::cloud("--role-delay 3s");
    let expected = world.input(1000);
    world.run("sort @in @out").ok();
    world.assert_result("out", &expected);
}

#[test]
fn a_role_that_can_never_be_assumed_is_named() {
    let world = World::cloud("--role-delay 1h");
    world.input(1000);
    let line = "sort @in @out --patience 2s";
    world.run(line).fails(1, &["cannot be assumed"]);
}

#[test]
fn no_version_of_an_intermediate_is_left() {
    let world = World::cloud("");
    let (s3, runtime) = world.s3();
    let enabled = VersioningConfiguration::builder().status(BucketVersioningStatus::Enabled);
    let request = s3.put_bucket_versioning().bucket("bucket");
    let request = request.versioning_configuration(enabled.build());
    runtime.block_on(request.send()).unwrap();
    world.put("in/a", b"an older version");
    let expected = world.input(50_000);

    world.run(&sort("")).ok();
    world.assert_result("out", &expected);
    let versions = |prefix: &str| {
        let request = s3.list_object_versions().bucket("bucket").prefix(prefix);
        let listing = runtime.block_on(request.send()).unwrap();
        listing.versions().len() + listing.delete_markers().len()
    };
    until(|| versions("out/_work/") == 0);
    assert_eq!(versions("out/_job/"), world.names("out/_job/").len());
    assert_eq!(versions("in/"), 3);
    let status = world.run("status @out --json").ok().json();
    assert!(status["invocations"].as_u64() > Some(0), "{status}");
}

#[test]
fn a_requester_pays_bucket_can_be_used() {
    let world = World::cloud("");
    let expected = world.input(50_000);
    let set_payer = |payer| {
        let (s3, runtime) = world.s3();
        let payment = RequestPaymentConfiguration::builder().payer(payer).build();
        let request = s3.put_bucket_request_payment().bucket("bucket");
        let request = request.request_payment_configuration(payment.unwrap());
        runtime.block_on(request.send()).unwrap();
    };
    set_payer(Payer::Requester);
    world.run(&sort("")).ok();
    world.run("verify @out --input @in").ok();
    set_payer(Payer::BucketOwner);
    world.assert_result("out", &expected);
    world.assert_tidy();
}

#[test]
fn a_policy_that_demands_an_encryption_header_gets_the_buckets_own_key() {
    let world = World::cloud("");
    let expected = world.input(50_000);
    let default = ServerSideEncryptionByDefault::builder()
        .sse_algorithm(ServerSideEncryption::AwsKms)
        .kms_master_key_id("own-key");
    let rule = ServerSideEncryptionRule::builder()
        .apply_server_side_encryption_by_default(default.build().unwrap());
    let rules = ServerSideEncryptionConfiguration::builder().rules(rule.build());
    let (s3, runtime) = world.s3();
    let request = s3.put_bucket_encryption().bucket("bucket");
    let request = request.server_side_encryption_configuration(rules.build().unwrap());
    runtime.block_on(request.send()).unwrap();
    deny_writes(
        &world,
        json!({"Null": {"s3:x-amz-server-side-encryption": true}}),
    );

    world.run(&sort("")).ok();
    world.assert_result("out", &expected);
    let own_key = (ServerSideEncryption::AwsKms, Some("own-key".to_owned()));
    assert_eq!(encryption_of_result(&world), own_key);
}

#[test]
fn a_policy_that_demands_kms_gets_it_but_an_unknown_key_is_refused() {
    let world = World::cloud("");
    let expected = world.input(50_000);
    let header = "s3:x-amz-server-side-encryption";
    let key_header = format!("{header}-aws-kms-key-id");
    deny_writes(&world, json!({"StringNotEquals": {key_header: "secret"}}));
    world
        .run(&sort(""))
        .fails(1, &["s3:PutObject", "encryption header"]);

    deny_writes(&world, json!({"StringNotEquals": {header: "aws:kms"}}));
    world.run(&sort("")).ok();
    world.assert_result("out", &expected);
    assert_eq!(encryption_of_result(&world).0, ServerSideEncryption::AwsKms);
}

#[test]
fn buckets_can_be_addressed_by_host_name_over_tls() {
    let world = World::cloud("--tls");
    let expected = world.input(50_000);
    let profile = "[default]\ns3 =\n  max_bandwidth = 1GB/s\n  addressing_style = virtual\n";
    fs::write(world.path("config"), profile).unwrap();
    let run = |host: &str, options: &str| {
        let mut command = world.command(&sort(options));
        let (_, endpoint) = command
            .get_envs()
            .find(|it| it.0 == "AWS_ENDPOINT_URL")
            .unwrap();
        let port = endpoint
            .unwrap()
            .to_str()
            .unwrap()
            .rsplit(':')
            .next()
            .unwrap();
        let endpoint = format!("https://{host}:{port}");
        command.env("AWS_ENDPOINT_URL_S3", endpoint);
        command.env("AWS_CONFIG_FILE", world.path("config"));
        Running::from(command).wait()
    };
    // The certificate names `localhost` and `*.s3.localhost`, so this fails only if the bucket is
    // in the host.
    run("localhost", "--local").fails(1, &["bucket.localhost"]);
    run("s3.localhost", "--local").ok();
    world.assert_result("out", &expected);
}

#[test]
fn intermediates_are_spread_over_scratch_buckets_and_removed() {
    let world = World::cloud("--scratch-buckets 3");
    let expected = world.input(200_000);
    world.run(&sort("")).ok();
    world.assert_result("out", &expected);

    let requests = world.requests();
    let is_work = |it: &&Value| it["op"] == "put" && it["key"].as_str().unwrap().contains("_work/");
    let used = requests
        .iter()
        .filter(is_work)
        .map(|it| it["bucket"].as_str().unwrap());
    let used: BTreeSet<_> = used.collect();
    assert!(used.len() == 3 && !used.contains("bucket"), "{used:?}");
    until(|| used.iter().all(|bucket| keys(&world, bucket).is_empty()));
}

#[test]
fn a_job_is_cancelled_in_the_scratch_buckets_that_remain() {
    let world = World::cloud("--scratch-buckets 2");
    world.input(200_000);
    let driver = world.start_until_upload(&sort(""), "/part-");
    driver.signal(Signal::INT);
    driver.wait().fails(130, &[]);
    let (s3, runtime) = world.s3();
    // A worker that is still running can write to it at any moment.
    until(|| {
        for key in keys(&world, "skysort-scratch-1") {
            let request = s3.delete_object().bucket("skysort-scratch-1").key(key);
            runtime.block_on(request.send()).unwrap();
        }
        let request = s3.delete_bucket().bucket("skysort-scratch-1");
        runtime.block_on(request.send()).is_ok()
    });
    let other_job = "_work/0123456789ab/runs-0/00000000";
    let request = s3.put_object().bucket("skysort-scratch-0").key(other_job);
    runtime.block_on(request.send()).unwrap();
    assert!(keys(&world, "skysort-scratch-0").len() > 1);

    world.run("cancel @out").ok();
    until(|| keys(&world, "skysort-scratch-0") == [other_job]);
}

#[test]
fn a_sort_that_could_not_read_a_file_works_after_chmod() {
    const NOBODY: u32 = 65_534;
    let world = World::local();
    let expected = world.input(1000);
    let chmod = |name, mode| {
        fs::set_permissions(world.path(name), Permissions::from_mode(mode)).unwrap();
    };
    // Root may read anything, and another user may be unable to reach the build folder.
    let is_root = rustix::process::geteuid().is_root();
    let run = || {
        let mut command = world.command("sort in out");
        if is_root {
            command = Command::new(world.path("skysort"));
            command
                .args(["sort", "in", "out", "--record-size", "100"])
                .current_dir(world.path(""));
            command.env_clear().uid(NOBODY);
        }
        Running::from(command).wait()
    };
    if is_root {
        // A copy that this process wrote itself could still be open in a child that another test is
        // starting.
        let copied = Command::new("cp")
            .arg(PROGRAM)
            .arg(world.path("skysort"))
            .status();
        assert!(copied.unwrap().success());
    }
    chmod("", 0o777);
    chmod("in/b", 0o000);
    let refusal = run().fails(1, &["in/b"]).err;
    assert!(
        refusal.to_lowercase().contains("permission denied"),
        "{refusal}"
    );
    chmod("in/b", 0o644);
    run().ok();
    world.assert_result("out", &expected);
}
