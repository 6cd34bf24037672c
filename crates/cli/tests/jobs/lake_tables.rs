//! Tables whose log says which of their files are current.

use crate::world::World;

const LOGS: [(&str, &str); 6] = [
    ("Delta Lake", "_delta_log/00000000000000000001.json"),
    ("Hudi", ".hoodie/hoodie.properties"),
    ("Iceberg", "metadata/00001-6a2f09c1.metadata.json"),
    ("Iceberg", "metadata/v12.gz.metadata.json"),
    ("Iceberg", "metadata/snap-7-0-6a2f09c1.avro"),
    ("Iceberg", "metadata/6a2f09c1-m0.avro"),
];

#[test]
fn no_way_to_name_a_table_brings_its_replaced_rows_back() {
    for world in World::all() {
        for (number, (format, log)) in LOGS.iter().enumerate() {
            let table = format!("lake{number}/t");
            world.put(&format!("{table}/{log}"), b"{}");
            world.put(&format!("{table}/data/dt=1/replaced.csv"), b"id\n1\n2\n");
            world.put(&format!("{table}/data/dt=1/current.csv"), b"id\n1\n");
            let (log_folder, _) = log.split_once('/').unwrap();
            for input in [
                format!("@{table}/data/"),
                format!("@{table}/data/dt=1"),
                format!("@{table}/data/dt=1/current.csv @{table}/data/dt=1/replaced.csv"),
                format!("@{table}/"),
                format!("@{table}/ --include *.csv"),
                format!("@{table}/ --exclude *{log_folder}/*"),
                format!("@lake{number}/ --include *.csv"),
            ] {
                let words = [*format, &format!("{table}/"), "export"];
                let ran = world
                    .run(&format!("sort {input} @out/ --by id"))
                    .fails(1, &words);
                assert!(!ran.err.contains("--exclude"), "{}", ran.err);
            }
        }
        world.settle();
        assert_eq!(world.names("out/"), [""; 0]);
    }
}

#[test]
fn files_beside_a_table_and_results_within_one_are_sorted() {
    for world in World::all() {
        world.put("lake/t/_delta_log/0.json", b"{}");
        world.put("lake/t/a.csv", b"id\n9\n");
        world.put("lake/t2/a.csv", b"id\n2\n1\n");
        world.put("lake/metadata/t2.metadata.json", b"{}");
        for (input, out) in [
            ("@lake/ --include t2/*", "@a/"),
            ("@lake/t2/", "@lake/t/sorted/"),
            ("@lake/t/sorted/", "@b/"),
        ] {
            world.run(&format!("sort {input} {out} --by id")).ok();
            assert_eq!(world.run(&format!("cat {out}")).ok().out, b"id\n1\n2\n");
        }
    }
}

#[test]
fn files_that_databricks_has_replaced_or_not_committed_are_refused() {
    let (old, new) = ("part-0-tid-11-a-1.csv", "part-0-tid-22-b-1.csv");
    let commit =
        |added, removed: &[&str]| serde_json::json!({"added": [added], "removed": removed});
    for world in World::all() {
        let put = |name: &str, text: &str| world.put(&format!("t/dt=1/{name}"), text.as_bytes());
        put("_committed_11", &commit(old, &[]).to_string());
        put("_committed_22", &commit(new, &[old]).to_string());
        put("_committed_vacuum5", r#"{"added":[],"removed":["_x"]}"#);
        put("_started_22", "");
        put("_started_33", "");
        put(new, "id\n1\n");
        let stale = [
            (old, "_committed_22"),
            ("part-0-tid-22-b-0.csv", "_committed_22"),
            ("part-0-tid-33-c-0.csv", "_started_33"),
        ];
        for (number, (name, marker)) in stale.into_iter().enumerate() {
            put(name, "id\n2\n");
            let named = format!("@t/dt=1/{new} @t/dt=1/{name}");
            for input in ["@t/", "@t/dt=1/ --include *.csv", &named] {
                let sort = world.run(&format!("sort {input} @refused/ --by id"));
                sort.fails(1, &[name, marker, "VACUUM"]);
            }
            let sort = format!("sort @t/ @out{number}/ --by id --exclude *{name}");
            world.run(&sort).ok();
            assert_eq!(world.manifest(&format!("out{number}")).records, 1);
            world.delete(&format!("t/dt=1/{name}"));
        }
        put("added-by-another-tool.csv", "id\n3\n");
        world.run("sort @t/ @sound/ --by id").ok();
        assert_eq!(world.manifest("sound").records, 2);
        let named = format!("sort @t/dt=1/{new} @named/ --by id");
        world.run(&named).ok();
    }
}

#[test]
fn hives_long_write_ids_are_told_from_dates_by_their_files() {
    let world = World::local();
    for (table, path) in [
        ("a", "base_10000007/bucket_00000"),
        ("b", "delta_9999999_10000001_0000/000000_0"),
        ("c", "delete_delta_20260101_20260101_0000/bucket_00001_0"),
    ] {
        world.put(&format!("{table}/{path}"), b"id\n1\n");
        let sort = world.run(&format!("sort {table} out --by id"));
        sort.fails(1, &["Hive's transactions"]);
    }
    world.put("d/base_20260101/bucket_list.csv", b"id\n1\n");
    world.put("d/delta_20260101_20260102/202601_1.csv", b"id\n2\n");
    world.run("sort d out --by id").ok();
}

#[test]
fn one_folder_of_hives_transactions_is_refused_if_later_ones_follow() {
    for world in World::all() {
        for folder in ["base_0000005", "delta_0000006_0000006_0000", "base_0000007"] {
            world.put(&format!("t/{folder}/000000_0"), b"id\n1\n");
        }
        for input in ["base_0000005/", "delta_0000006_0000006_0000/000000_0"] {
            let sort = world.run(&format!("sort @t/{input} @out/ --by id"));
            sort.fails(1, &["Hive's transactions", "t/base_0000007"]);
        }
        world.run("sort @t/base_0000007/ @out/ --by id").ok();
    }
}

#[test]
fn a_partition_of_hudi_is_recognised_without_its_log() {
    for world in World::all() {
        world.put("t/dt=1/.hoodie_partition_metadata", b"partitionDepth=1\n");
        world.put("t/dt=1/a.csv", b"id\n1\n");
        for input in ["@t/", "@t/dt=1/"] {
            let sort = world.run(&format!("sort {input} @out/ --by id"));
            sort.fails(1, &["Hudi", "export"]);
        }
    }
}

#[test]
fn the_log_above_many_files_is_sought_with_the_users_rights_and_not_a_workers() {
    let world = World::cloud("");
    world.put("small/a.csv", b"id\n1\n");
    for number in 0..1001 {
        world.put(&format!("t/dt=1/{number}.csv"), b"");
    }
    world.put("t/_delta_log/0.json", b"{}");
    let sort = world.run("sort @t/dt=1/ @out/ --by id");
    sort.fails(1, &["Delta Lake"]);
    assert_eq!(world.invocations().len(), 0);

    world.run("sort @small/ @t/dt=1/sorted/ --by id").ok();
    for number in 0..1001 {
        world.put(&format!("small/{number}.csv"), b"");
    }
    world.run("sort @t/dt=1/sorted/ @small/ @out/ --by id").ok();
}

#[test]
fn a_numbered_folder_is_sorted_though_a_later_one_lies_beside_it() {
    let world = World::local();
    for number in [2026001, 2026002] {
        world.put(&format!("t/base_{number}/prices.csv"), b"id\n1\n");
        world.put(&format!("hive/base_{number}/000000_0"), b"id\n1\n");
    }
    world.run("sort t/base_2026001 a --by id").ok();
    world.run("sort t/base_2026001/prices.csv b --by id").ok();
    let sort = world.run("sort hive/base_2026001 c --by id");
    sort.fails(1, &["Hive's transactions"]);
}

#[test]
fn named_files_of_hudi_are_recognised_without_its_log() {
    for world in World::all() {
        for name in ["f1-0_0-1-1_20260101000000000.csv", "export.csv"] {
            world.put(&format!("p/{name}"), b"id\n1\n");
        }
        let sort = "sort @p/f1-0_0-1-1_20260101000000000.csv --by id";
        world.run(&format!("{sort} @a/")).ok();
        world.put("p/.hoodie_partition_metadata", b"partitionDepth=1\n");
        world.run(&format!("{sort} @b/")).fails(1, &["Hudi"]);
        world.run("sort @p/export.csv @c/ --by id").ok();
    }
}

/// PyIceberg 0.12.0 wrote the rows 1 and 2 under a `write.data.path`, and then deleted the second.
#[test]
fn files_of_pyiceberg_are_refused_wherever_its_log_is() {
    for world in World::all() {
        world.put_fixture("pyiceberg", "data");
        world.run("sort @data/ @out/ --by k").fails(1, &["Iceberg"]);
        // An export may have the ids, and any other file the name.
        world.put("raw/a.csv", b"k\n1\n");
        world.run("sort @raw/ @plain/ --by k --to parquet").ok();
        let plain = world.get(&world.names("plain/part-")[0]);
        for (number, name) in world.names("data/").iter().enumerate() {
            world.put(&format!("export/{number}.parquet"), &world.get(name));
            world.put(&format!("named/{name}"), &plain);
        }
        world.run("sort @export/ @one/ --by k").ok();
        world.run("sort @named/ @two/ --by k").ok();
    }
}
