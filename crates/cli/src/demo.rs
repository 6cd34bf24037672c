//! `skysort demo`: the ordinary commands, run against a stand-in cloud in a temporary folder.

use std::collections::BTreeMap;
use std::process::Stdio;

use anyhow::{Context, ensure};
use clap::{Args, ValueHint};
use skysort_engine::Error;
use skysort_local_cloud::{Cloud, Options, from_arguments};
use tokio::process::Command;

use crate::{human, interrupt};

const CLOUD: &str =
    "--no-sync --bucket demo --concurrency 8 --memory 64MiB --link 40MiB --kill 15% --slow 5%";
const INPUT: &str = "s3://demo/raw/";
const OUTPUT: &str = "s3://demo/sorted/";
const SIZE: &str = "600MB";
/// Users are numbered at random below ten billion, so `cat` prints a handful of clicks.
const TABLE_COMMANDS: [&str; 4] = [
    "gen s3://demo/clicks/ --size 200MB --format jsonl --compress gzip --keys hot",
    "sort s3://demo/clicks/ s3://demo/by-user/ --by user_id,ts:desc --to parquet",
    "verify s3://demo/by-user/ --input s3://demo/clicks/",
    "cat s3://demo/by-user/ --through 60000",
];

const EXAMPLES: &str = "\
Example:
  skysort demo --report demo.html

It needs no AWS account, and contacts nothing but this machine. It uses up to 2 GB in the temporary folder.";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Demo {
    /// Also write the job's report to this HTML file
    #[arg(long, value_name = "FILE", value_hint = ValueHint::FilePath)]
    report: Option<String>,
}

impl Demo {
    pub async fn run(self) -> anyhow::Result<()> {
        let interrupt = interrupt::listen()?;
        let folder = tempfile::Builder::new().prefix("skysort-demo-").tempdir();
        let folder =
            folder.context("cannot make a temporary folder; set TMPDIR to one with 2 GB free")?;
        let dir = folder
            .path()
            .to_str()
            .context("TMPDIR is not valid Unicode")?;
        let arguments: Vec<_> = ["--dir", dir].into_iter().chain(CLOUD.split(' ')).collect();
        let options: Options = from_arguments(arguments.iter().copied())?;
        let functions = &options.conditions.functions;
        let all_memory = human::bytes(functions.memory_bytes * u64::from(functions.concurrency));
        println!(
            "A stand-in for S3 and Lambda runs on this machine, and kills or slows workers at random."
        );
        println!(
            "The data is larger than all their memory ({all_memory}), and 30% of its records share one key."
        );
        announce("local-cloud", &arguments);

        let cloud = Cloud::start(options, std::env::current_exe()?).await?;
        let result = interrupt
            .run_until_cancelled(self.script(&cloud.env()))
            .await;
        cloud.stop().await;
        // Ctrl-C also reaches the running command, whose failure is then no news.
        result
            .filter(|_| !interrupt.is_cancelled())
            .ok_or_else(Error::interrupted)?
    }

    async fn script(&self, env: &BTreeMap<String, String>) -> anyhow::Result<()> {
        run(env, "gen", &[INPUT, "--size", SIZE, "--keys", "hot"]).await?;
        run(env, "sort", &[INPUT, OUTPUT]).await?;
        run(env, "verify", &[OUTPUT, "--input", INPUT]).await?;
        run(env, "status", &[OUTPUT]).await?;
        if let Some(file) = &self.report {
            run(env, "report", &[OUTPUT, "--out", file]).await?;
        }
        println!(
            "\nNow a table: a week of clicks in gzip JSON Lines becomes Parquet, by user and time."
        );
        for line in TABLE_COMMANDS {
            let words: Vec<_> = line.split(' ').collect();
            run(env, words[0], &words[1..]).await?;
        }
        println!(
            "\nThe demo passed. The prices above are AWS's for the same use; nothing was spent."
        );
        Ok(())
    }
}

/// Runs this program with the stand-in's variables and none of the user's, so that it cannot find a
/// real account.
async fn run(env: &BTreeMap<String, String>, name: &str, arguments: &[&str]) -> anyhow::Result<()> {
    announce(name, arguments);
    let mut command = Command::new(std::env::current_exe()?);
    command
        .arg(name)
        .args(arguments)
        .stdin(Stdio::null())
        .kill_on_drop(true)
        .env_clear()
        .envs(env);
    command.envs(
        ["AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE"].map(|variable| (variable, "/dev/null")),
    );
    command.envs(
        std::env::vars_os().filter(|(variable, _)| variable == "TERM" || variable == "NO_COLOR"),
    );
    ensure!(
        command.status().await?.success(),
        "the demo stopped at `skysort {name}`"
    );
    Ok(())
}

fn announce(name: &str, arguments: &[&str]) {
    let bold = clap::builder::styling::Style::new().bold();
    println!("\n{bold}$ skysort {name} {}{bold:#}", arguments.join(" "));
}
