//! The bill that skysort reports, against the logs of the stand-in that served the job.

use rustix::process::Signal;
use serde_json::Value;

use crate::evidence::delete_all;
use crate::world::{Running, World, until};

/// Each invocation lasts a second or two, as its link allows. Drivers in functions would dwarf these
/// workers in the bill, and hide any error in their share.
const CLOUD: &str = "--invocation-log invocations --link 512KiB --no-driver-function";
const SORT: &str =
    "sort @in/ @out/ --workers 8 --worker-link 512KiB --memory 32MiB --passes 2 --json";
const RECORDS: usize = 100_000;
const TOLERANCE: f64 = 0.05;

/// A cloud with input, and what the job has been served there.
struct Meter {
    world: World,
    expected: Vec<u8>,
    /// The requests that were not the job's.
    ignored: Vec<std::ops::Range<usize>>,
}

impl Meter {
    fn new(faults: &str) -> Self {
        let world = World::cloud(&format!("{CLOUD} {faults}"));
        let expected = world.input(RECORDS);
        let mut meter = Self {
            world,
            expected,
            ignored: Vec::new(),
        };
        meter.ignored.push(0..meter.world.requests().len());
        meter
    }

    /// Starts the sort, and returns once a worker has stored an object whose name contains `text`.
    fn start_until(&self, text: &str) -> Running {
        let driver = self.world.start(SORT);
        let is_stored = |it: &Value| {
            (it["op"] == "put" || it["op"] == "complete-multipart")
                && it["key"].to_string().contains(text)
        };
        until(|| self.world.requests().iter().any(is_stored));
        driver
    }

    fn status(&mut self) -> Value {
        let before = self.world.requests().len();
        let status = self.world.run("status @out/ --json").ok().json();
        self.ignored.push(before..self.world.requests().len());
        status
    }

    #[track_caller]
    fn assert_true(&self, figures: &Value) {
        self.world.settle();
        let invocations = self.world.invocations();
        let seconds = |it: &Value| it["end"].as_f64().unwrap() - it["start"].as_f64().unwrap();
        let gib = |it: &Value| it["memory_bytes"].as_f64().unwrap() / f64::from(1 << 30);
        let gb_seconds = invocations
            .iter()
            .map(|it| gib(it) * seconds(it))
            .sum::<f64>();
        let requests = self.world.requests();
        let count = |ops: &[&str]| {
            let is_own = |at| !self.ignored.iter().any(|range| range.contains(&at));
            let is_billed =
                |it: &Value| it["status"] != 503 && ops.iter().any(|op| it["op"] == *op);
            let billed = requests
                .iter()
                .enumerate()
                .filter(|(at, it)| is_own(*at) && is_billed(it));
            billed.count() as f64
        };
        let figure = |pointer| figures.pointer(pointer).and_then(Value::as_f64).unwrap();
        let lines = [
            ("GB-seconds", figure("/gb_seconds"), gb_seconds),
            ("reads", figure("/requests/get"), count(&["get", "head"])),
            (
                "writes",
                figure("/requests/put") + figure("/requests/list"),
                count(&[
                    "put",
                    "list",
                    "create-multipart",
                    "put-part",
                    "complete-multipart",
                    "copy-part",
                    "list-multipart",
                ]),
            ),
        ];
        let is_close =
            |(_, said, logged): &(_, f64, f64)| (said - logged).abs() <= TOLERANCE * logged;
        assert!(
            lines.iter().all(is_close),
            "(what, reported, logged): {lines:?}"
        );
    }

    #[track_caller]
    fn finish(mut self) {
        let figures = self.world.run(SORT).ok().json();
        self.assert_true(&figures);
        let status = self.status();
        self.assert_true(&status);
        self.world.assert_result("out", &self.expected);
    }
}

#[test]
fn the_bill_is_true_when_workers_are_killed() {
    Meter::new("--kill 15%").finish();
}

#[test]
fn the_bill_is_true_when_they_are_killed_with_scratch_buckets() {
    Meter::new("--kill 15% --scratch-buckets 16").finish();
}

#[test]
fn the_bill_is_true_when_workers_vanish() {
    Meter::new("--vanish 10%").finish();
}

#[test]
fn the_bill_is_true_when_replies_are_swallowed() {
    Meter::new("--swallow-reply 100%").finish();
}

#[test]
fn the_bill_is_true_when_invoke_connections_are_cut() {
    Meter::new("--cut-invoke 50%").finish();
}

#[test]
fn the_bill_is_true_when_invocations_run_twice() {
    Meter::new("--invoke-twice 30% --concurrency 16").finish();
}

#[test]
fn the_bill_is_true_after_a_killed_and_an_interrupted_driver() {
    let meter = Meter::new("");
    drop(meter.start_until("/runs-"));
    let driver = meter.start_until("/part-");
    driver.signal(Signal::INT);
    driver.wait().fails(130, &[]);
    meter.finish();
}

#[test]
fn status_and_cancel_count_workers_that_outlive_their_driver() {
    let mut meter = Meter::new("");
    let driver = meter.start_until("/part-");
    driver.signal(Signal::INT);
    driver.wait().fails(130, &[]);
    meter.world.settle();
    let before = meter.status();
    meter.assert_true(&before);
    // They may have stored the last part.
    delete_all(&meter.world, &["-00000000.dat"]);
    meter.world.run("cancel @out/").ok();
    assert_eq!(meter.status()["dollars"], before["dollars"]);
}

#[test]
fn the_cost_limit_holds_when_replies_are_lost() {
    let calm = Meter::new("");
    let dollars = calm.world.run(SORT).ok().json()["dollars"]
        .as_f64()
        .unwrap();

    let mut meter = Meter::new("--cut-invoke 100%");
    let driver = meter.start_until("/runs-");
    driver.signal(Signal::INT);
    driver.wait().fails(130, &[]);
    let limit = dollars * 0.7;
    let line = format!("{SORT} --max-cost {limit}");
    let ran = meter.world.run(&line);
    // On a machine that has become less busy, the whole job can cost less than the limit.
    if ran.json()["error"].is_null() {
        ran.ok();
    } else {
        ran.fails(1, &["--max-cost"]);
    }
    meter.world.settle();
    let status = meter.status();
    meter.assert_true(&status);
    let spent = status["dollars"].as_f64().unwrap();
    assert!(
        spent <= limit * (1.0 + TOLERANCE),
        "{spent} for a limit of {limit}"
    );
}

/// What a `bill` has beyond the list prices of its seconds, invocations and requests.
fn fee_in(bill: &Value) -> f64 {
    let figure = |pointer| bill.pointer(pointer).and_then(Value::as_f64).unwrap();
    figure("/dollars")
        - figure("/gb_seconds") * 1.66667e-5
        - figure("/invocations") * 2e-7
        - figure("/requests/get") * 4e-7
        - (figure("/requests/put") + figure("/requests/list")) * 5e-6
}

#[test]
fn retrieval_from_a_cold_storage_class_is_forecast_limited_and_billed() {
    let world = World::cloud("");
    let (s3, runtime) = world.s3();
    let records = crate::world::DATA.records(RECORDS);
    let fee = records.len() as f64 / f64::from(1 << 30) * 0.03;
    world.put("warm/a", &records);
    let put = s3.put_object().bucket("bucket").key("cold/a");
    let put = put.storage_class("GLACIER_IR".into()).body(records.into());
    runtime.block_on(put.send()).unwrap();

    let dollars = |line: String| world.run(&line).ok().json()["dollars"].as_f64().unwrap();
    let forecast = |input| dollars(format!("sort @{input}/ @out/ --dry-run --json"));
    assert!(forecast("cold") >= forecast("warm") + fee);
    let limit = forecast("warm") + fee / 2.0;
    let line = format!("sort @cold/ @out/ --max-cost {limit}");
    world.run(&line).fails(1, &["nothing was started"]);
    let billed = |line| fee_in(&world.run(line).ok().json());
    assert!(billed("sort @cold/ @out/ --passes 1 --json") >= fee);
    assert!(billed("sort @warm/ @other/ --passes 1 --json").abs() < fee / 100.0);
}

#[test]
fn the_forecast_counts_the_second_read_of_input_that_has_no_checksum() {
    let [once, twice] = ["", "--drop-checksum 100% --fault-keys in/"].map(|faults| {
        let world = World::cloud(faults);
        world.input(RECORDS);
        let forecast = world.run(&format!("{SORT} --dry-run")).ok().json();
        forecast["gb_seconds"].as_f64().unwrap()
    });
    // The records cross a worker's downlink four times, and not three.
    assert!(twice > 1.1 * once, "{twice} against {once}");
}

#[test]
fn verify_prices_the_result_and_the_input_each_by_its_own_class() {
    let world = World::cloud("");
    let (s3, runtime) = world.s3();
    let bytes = world.input(4 * RECORDS).len();
    world.run("sort @in/ @out/ --workers 2").ok();
    let store = |text: &str, class: &str| {
        for name in world.names(text) {
            let put = s3.put_object().bucket("bucket").key(&name);
            let put = put
                .storage_class(class.into())
                .body(world.get(&name).into());
            runtime.block_on(put.send()).unwrap();
        }
    };
    // With local workers, all but the fee is in the requests.
    let assert_fee = |options: &str, per_gib: f64| {
        let line = format!("verify @out/ --local --workers 1 --json {options}");
        let before = world.requests().len();
        let said = world.run(&line).ok().json()["dollars"].as_f64().unwrap();
        let requests = &world.requests()[before..];
        let is_data = |it: &&Value| {
            let key = it["key"].as_str().unwrap();
            it["op"] == "get" && (key.starts_with("in/") || key.starts_with("out/part-"))
        };
        let read: u64 = (requests.iter().filter(is_data))
            .map(|it| it["bytes"].as_u64().unwrap())
            .sum();
        let scans = if options.is_empty() { 1 } else { 2 };
        let again = read as f64 / (scans * bytes) as f64;
        let fee = bytes as f64 / f64::from(1 << 30) * per_gib;
        let most = 1.1 * again * again * fee + requests.len() as f64 * 5e-6;
        assert!((fee..most).contains(&said), "{said} for a fee of {fee}");
    };
    store("in/", "STANDARD_IA");
    assert_fee("--input @in/", 0.01);
    store("out/part-", "GLACIER_IR");
    assert_fee("", 0.03);
    assert_fee("--input @in/", 0.04);
}

#[test]
fn a_resume_that_the_limit_refuses_is_in_the_bill() {
    let world = World::cloud("");
    world.input(10_000);
    let sort = "sort @in/ @out/ --local --workers 1 --passes 2";
    let driver = world.start_until_upload(sort, "/runs-");
    driver.signal(Signal::INT);
    driver.wait().fails(130, &[]);
    let listings = || {
        world.run("status @out/ --json").ok().json()["requests"]["list"]
            .as_u64()
            .unwrap()
    };
    let before = listings();
    let resume = format!("{sort} --max-cost 0.000001");
    world.run(&resume).fails(1, &["could pass its limit"]);
    assert!(listings() > before, "its listings are in no bill");
}

/// The retrieval fee that the last of the `lines` reports for a small cold input, over that of its reads.
fn share_of_cold_fee(lines: &[&str]) -> f64 {
    let world = World::cloud("");
    let (s3, runtime) = world.s3();
    let put = s3.put_object().bucket("bucket").key("cold/a");
    let records = crate::world::DATA.records(1000);
    let put = put.storage_class("GLACIER_IR".into()).body(records.into());
    runtime.block_on(put.send()).unwrap();
    let (last, earlier) = lines.split_last().unwrap();
    earlier.iter().for_each(|line| _ = world.run(line).ok());
    let before = world.requests().len();
    let bill = world.run(last).ok().json();
    let count = |op: &str| bill["requests"][op].as_f64().unwrap();
    let said = bill["dollars"].as_f64().unwrap()
        - count("get") * 4e-7
        - (count("put") + count("list")) * 5e-6;
    let fee = |it: &Value| 9.6e-6 + it["bytes"].as_f64().unwrap() / f64::from(1 << 30) * 0.03;
    let is_cold = |it: &&Value| it["key"] == "cold/a" && it["op"] == "get";
    let due: f64 = world.requests()[before..]
        .iter()
        .filter(is_cold)
        .map(fee)
        .sum();
    said / due
}

const COLD_SORT: &str = "sort @cold/ @out/ --local --workers 1 --passes 2 --json";

#[test]
fn the_drivers_sample_of_cold_input_is_billed() {
    let share = share_of_cold_fee(&[COLD_SORT]);
    assert!((share - 1.0).abs() <= TOLERANCE, "{share} of the fee");
}

#[test]
#[should_panic(expected = "known issue")]
fn verifys_sample_of_cold_input_is_billed() {
    let verify = "verify @out/ --input @cold/ --local --workers 1 --json";
    let share = share_of_cold_fee(&[COLD_SORT, verify]);
    assert!(
        (share - 1.0).abs() <= TOLERANCE,
        "known issue: {share} of the fee"
    );
}

#[test]
fn verify_prices_every_request_for_a_cold_file() {
    let world = World::cloud("");
    let (s3, runtime) = world.s3();
    world.input(1000);
    world.run("sort @in/ @out/ --local --workers 1").ok();
    let parts = world.names("out/part-");
    for name in &parts {
        let put = s3.put_object().bucket("bucket").key(name);
        let put = put.storage_class("GLACIER_IR".into());
        runtime
            .block_on(put.body(world.get(name).into()).send())
            .unwrap();
    }
    let before = world.requests().len();
    let bill = world
        .run("verify @out/ --local --workers 1 --json")
        .ok()
        .json();
    let price = |it: &Value| match it["op"].as_str().unwrap() {
        "get" if parts.iter().any(|name| it["key"] == **name) => {
            1e-5 + it["bytes"].as_f64().unwrap() / f64::from(1 << 30) * 0.03
        }
        "put" | "list" => 5e-6,
        _ => 4e-7,
    };
    let due: f64 = world.requests()[before..].iter().map(price).sum();
    let said = bill["dollars"].as_f64().unwrap();
    assert!((said / due - 1.0).abs() < TOLERANCE, "{said} against {due}");
}

#[test]
fn a_filtered_job_is_refused_only_if_its_first_pass_would_pass_the_limit() {
    let world = World::cloud("");
    let rows = String::from_iter((0..100_000).map(|it| format!("{it},{}\n", it % 1000)));
    world.put("in/a.csv", format!("id,k\n{rows}").as_bytes());
    let sort = "sort @in/ @out/ --by id --where k=3 --file-size 4kB --driver laptop";
    let forecast = world.run(&format!("{sort} --dry-run --json")).ok().json();
    let limited = |share: f64| {
        let limit = forecast["dollars"].as_f64().unwrap() * share;
        world.run(&format!("{sort} --max-cost {limit:.8}"))
    };
    limited(0.001).fails(1, &["nothing was started"]);
    limited(0.8).ok();
    assert_eq!(world.manifest("out").records, 100);
}
