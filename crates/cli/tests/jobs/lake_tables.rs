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
    for world in World::both() {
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
        assert_eq!(world.names("out/"), [""; 0]);
    }
}

#[test]
fn files_beside_a_table_and_results_within_one_are_sorted() {
    for world in World::both() {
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
