//! Bad input gets an error that names the file and the cause, before anything is written or any
//! worker is started.

use crate::world::{DATA, Running, World};

/// `hello` and a line feed, compressed.
const GZIP: &[u8] =
    b"\x1f\x8b\x08\0\0\0\0\0\0\x03\xcb\x48\xcd\xc9\xc9\xe7\x02\0\x20\x30\x3a\x36\x06\0\0\0";

#[track_caller]
fn assert_refused(world: &World, line: &str, code: i32, words: &[&str]) {
    let before = world.snapshot();
    assert_eq!(world.run(line).fails(code, words).out, b"");
    world.settle();
    assert_eq!(world.snapshot(), before, "{line}");
}

/// The stand-in names a worker `w…`, and a cloud driver `d…`.
fn assert_no_worker_ran(cloud: &World) {
    let requests = cloud.requests();
    let mut senders = requests.iter().filter_map(|it| it["worker"].as_str());
    assert_eq!(senders.find(|it| !it.starts_with('d')), None);
}

#[test]
fn a_file_that_no_sample_has_seen_is_refused_with_its_way_on() {
    let world = World::local();
    let record = DATA.records(1);
    for number in 0..2000 {
        world.put(&format!("in/{number:04}"), &record);
    }
    world.put("in/1001", &[GZIP, &record[GZIP.len()..]].concat());
    let line = "sort in out --record-size 100";
    (world.run(line)).fails(1, &["Plan:", "1001", "--format fixed"]);
    world.run(&format!("{line} --format fixed --restart")).ok();
    assert_eq!(world.manifest("out").records, 2000);
}

#[test]
fn input_that_is_not_whole_records() {
    let padded = |start: &[u8]| [start, &DATA.records(1)[start.len()..]].concat();
    let worlds = World::all();
    for world in &worlds {
        for (name, bytes, cause) in [
            (
                "ragged",
                vec![0; 250],
                "250 bytes, which is not a multiple of the record size, 100",
            ),
            ("x.gz", padded(b"\x1f\x8b"), "gzip-compressed"),
            (
                "x.gz",
                b"\x1f\x8b and ragged too".to_vec(),
                "gzip-compressed",
            ),
            ("x.zst", padded(b"\x28\xb5\x2f\xfd"), "Zstandard-compressed"),
            ("x.parquet", padded(b"PAR1"), "Parquet"),
            ("firehose-1", padded(GZIP), "gzip-compressed"),
            ("firehose-2", b"{\"id\":17}\n".repeat(100), "JSON text"),
            ("firehose-3", b"{\"id\":170}".repeat(100), "JSON text"),
            ("firehose-4", padded(b"PAR1\x15\x04\x15"), "Parquet"),
            (
                "firehose-5",
                [&padded(b"PAR1")[..96], b"PAR1"].concat(),
                "Parquet",
            ),
            (
                "x.dat",
                [&[b'x'; 99][..], b"\r\n"].concat().repeat(100),
                "--record-size 101",
            ),
            ("x.csv", b"17,anchovy\n".repeat(100), "line 1 has 11 bytes"),
        ] {
            world.input(10);
            let name = format!("in/{name}");
            world.put(&name, &bytes);
            assert_refused(world, "sort @in/ @out/", 1, &[&name, cause]);
            assert_refused(world, &format!("sort @{name} @out/"), 1, &[&name, cause]);
            world.delete(&name);
        }
    }
    worlds[1..].iter().for_each(assert_no_worker_ran);
}

#[test]
fn a_foreign_file_that_the_driver_does_not_look_into() {
    for world in World::all() {
        (0..100).for_each(|number| world.put(&format!("in/{number:03}"), &DATA.records(10)));
        world.put("in/047", &b"{\"id\":17}\n".repeat(100));
        world.run("sort @in/ @out/ --dry-run").ok();
        world
            .run("sort @in/ @out/")
            .fails(1, &["in/047", "JSON text whose line 1 has 10 bytes"]);
        world.assert_tidy();
        assert_eq!(world.names("_manifest"), [""; 0]);
    }
}

#[test]
fn archived_objects() {
    let world = World::cloud("");
    world.input(10);
    let (s3, runtime) = world.s3();
    for (name, class) in [("in/c", "GLACIER"), ("in/d", "DEEP_ARCHIVE")] {
        let put = s3
            .put_object()
            .bucket("bucket")
            .key(name)
            .storage_class(class.into());
        runtime
            .block_on(put.body(DATA.records(1).into()).send())
            .unwrap();
    }
    for (line, words) in [
        ("sort @in/ @out/", ["in/c is archived", "1 more"]),
        ("sort @in/d @out/", ["in/d is archived", "restore"]),
    ] {
        assert_eq!(world.run(line).fails(1, &words).out, b"");
    }
    assert_eq!(world.names("out/"), [""; 0]);
    assert_no_worker_ran(&world);
}

#[test]
fn locations_and_limits_that_cannot_work() {
    let worlds = World::all();
    for world in &worlds {
        world.input(100_000);
        world.put("theirs/notes", b"keep me");
        world.put("hidden/_only", &DATA.records(1));
        for (line, code, words) in [
            (
                "sort @in/ @out/ --key-offset 91",
                2,
                &["offset 91", "outside a record of 100 bytes"][..],
            ),
            ("sort @in/ @out/ --record-size 0", 2, &["record size is 0"]),
            (
                "sort @in/ @out/ --record-size 1000 --key-size 257",
                2,
                &["key size is 257"],
            ),
            ("sort @absent/ @out/", 1, &["absent", "does not exist"]),
            ("sort @in/absent @out/", 1, &["in/absent", "does not exist"]),
            ("sort @hidden/ @out/", 1, &["hidden/_only", "no input"]),
            ("sort @in/ @in/", 2, &["inside INPUT"]),
            ("sort @in @in/out", 2, &["in/out", "inside INPUT"]),
            (
                "sort @in/ @theirs/",
                1,
                &["theirs/notes", "already holds other files"],
            ),
            (
                "sort @in/ @theirs/ --restart",
                1,
                &["theirs/notes", "already holds other files"],
            ),
            ("sort @in/a @in/", 1, &["already holds other files"]),
            (
                "gen @theirs/ --size 1MB",
                1,
                &["theirs/notes", "already holds other files"],
            ),
            (
                "sort @in/ @out/ --memory 8MiB",
                1,
                &["too little", "--memory"],
            ),
            (
                "sort @in/ @out/ --memory 32MiB --passes 1",
                1,
                &["--passes auto"],
            ),
            (
                "sort @in/ @out/ --memory 32MiB --file-size 1GB --keep-together",
                1,
                &["--file-size"],
            ),
            ("cancel @theirs/", 1, &["no job"]),
            ("clean @theirs/", 1, &["no job"]),
            ("verify @theirs/", 1, &["no manifest"]),
            ("cat @theirs/", 1, &["no manifest"]),
        ] {
            assert_refused(world, line, code, words);
        }
    }
    worlds[1..].iter().for_each(assert_no_worker_ran);
}

#[test]
fn an_account_that_cannot_do_the_job() {
    let world = World::cloud("");
    world.input(10);
    for (line, code, words) in [
        (
            "sort s3://absent/in/ @out/",
            1,
            &["s3://absent/in/", "bucket does not exist"][..],
        ),
        (
            "sort @in/ s3://absent/out/",
            1,
            &["s3://absent/out/", "bucket does not exist"],
        ),
        (
            "sort @in/ @out/ --function other",
            1,
            &["other", "skysort deploy"],
        ),
        (
            "sort @in/ @out/ --memory 1GiB",
            1,
            &["lower --memory", "256 MiB"],
        ),
        (
            "sort @in/ @out/ --max-cost 0",
            1,
            &["--max-cost", "nothing was started"],
        ),
        (
            "sort @in/ local",
            2,
            &["aws s3 cp --recursive s3://bucket/in/ FOLDER/"],
        ),
        ("sort local @out/", 2, &["aws s3 cp"]),
    ] {
        assert_refused(&world, line, code, words);
    }
    for variable in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] {
        let mut command = world.command("sort @in/ @out/");
        command.env(variable, "wrong");
        Running::from(command)
            .wait()
            .fails(1, &["s3://bucket/in/", "credentials"]);
    }
    assert_eq!(world.names("out/"), [""; 0]);
    assert_no_worker_ran(&world);
}

#[test]
fn local_paths_that_cannot_work() {
    let world = World::local();
    world.input(10);
    world.put("file", b"keep me");
    std::os::unix::fs::symlink(world.path("in"), world.path("link")).unwrap();
    assert_refused(&world, "sort in link/out", 2, &["inside INPUT"]);
    assert_refused(&world, "sort in other/../in/out", 2, &["inside INPUT"]);
    assert_refused(&world, "sort in file", 1, &["file"]);
    assert_refused(&world, "sort in file/out", 1, &["file/out"]);
    assert_refused(
        &world,
        "sort in out --function f",
        2,
        &["function needs s3://"],
    );
    std::os::unix::fs::symlink("nowhere", world.path("in/dangling")).unwrap();
    assert_refused(&world, "sort in out", 1, &["in/dangling"]);
}

#[test]
fn too_little_disk() {
    let world = World::local();
    // Sparse, so it takes no room itself.
    let disk = rustix::fs::statvfs(world.path("")).unwrap();
    let bytes = (disk.f_blocks * disk.f_frsize).next_multiple_of(100);
    std::fs::File::create(world.path("in"))
        .unwrap()
        .set_len(bytes)
        .unwrap();
    world
        .run("sort in out")
        .fails(1, &["out", "free disk space"]);
    assert_eq!(world.names(""), ["in"]);
}

#[test]
fn a_table_or_its_result_without_columns_to_sort_by() {
    let world = World::local();
    world.put("in/a.csv", b"id,page\n2,b\n1,a\n");
    world.run("sort in plain").fails(1, &["a.csv", "--by"]);
    world.run("sort in out --by id --compress gzip").ok();
    world.run("sort out again").fails(1, &["gzip", "--by"]);
    world.run("sort out again --by page").ok();
}
