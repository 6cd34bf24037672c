//! The list of commands.

mod help;

use clap::{CommandFactory, Parser, Subcommand};

use crate::advice::Adviser;
use crate::log::{Clock, LogFlags};
use crate::{
    cat, demo, deploy, doctor, files, generate, job, jobs, lake, local_cloud, repeats, report,
    resume, simulate, sort, status, verify, wait,
};

const EXAMPLES: &str = "\
Examples:
  skysort demo                                                see a sort survive faults, with no AWS account
  skysort sort clicks.csv sorted/ --by user_id,ts             sort local files
  skysort sort s3://lake/raw/ s3://lake/sorted/ --by user_id  sort on Lambda, after `skysort deploy`

`skysort COMMAND --help` has more.";

/// Sort CSV, JSON Lines, Parquet or fixed-width records: in S3 on Lambda workers, or in local files
/// on this machine
#[derive(Parser)]
#[command(name = "skysort", version, max_term_width = 120, after_help = EXAMPLES)]
#[command(mut_args = repeats::allow_for, mut_subcommands = repeats::allow)]
#[command(mut_subcommands = help::shorten)]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    log: LogFlags,
    /// Write progress, notes and the failure to standard error as JSON objects, one a line
    #[arg(long, global = true, help_heading = "Log", hide_short_help = true)]
    events: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Sort skewed data on a stand-in cloud that kills workers, and verify the result
    Demo(demo::Demo),
    /// Sort INPUT into OUTPUT, or resume doing so
    Sort(Box<sort::Sort>),
    /// Sort the files that an Iceberg table has not yet taken, and commit them to it
    Append(Box<lake::Append>),
    /// Make one sorted run of each partition of an Iceberg table
    Compact(Box<lake::rewriting::Compact>),
    /// Remove the rows of an Iceberg table that satisfy a condition
    Delete(Box<lake::rewriting::Delete>),
    /// Remove an Iceberg table's old snapshots, and delete the files that only they list
    Expire(lake::upkeep::Expire),
    /// Move an Iceberg table from a folder into a catalog, such as Glue
    Register(lake::upkeep::Register),
    /// Go on with the job in OUTPUT, from any machine
    Resume(resume::Resume),
    /// Follow the job in OUTPUT to its end, from any machine
    Wait(wait::Wait),
    /// Make test data
    Gen(generate::Generate),
    /// Read a result or a table again, and check its order, count and checksum
    Verify(verify::Verify),
    /// Write a result's or a table's records to standard output, in order, or those of some keys
    Cat(cat::Cat),
    /// List a result's or a table's files in order, or those that can hold some keys
    Files(files::Files),
    /// Say how far a job has come, and what it has cost, or what a table holds
    Status(status::Status),
    /// List the waiting, running and abandoned jobs of a deployment
    Jobs(jobs::Jobs),
    /// Draw a job as one HTML page: where its time went, its incidents and its bill
    Report(report::Report),
    /// End an unfinished job for good, and delete what it has written
    #[command(after_help = "Example:\n  skysort cancel s3://lake/sorted/")]
    Cancel(job::Job),
    /// Delete what an ended job has left behind; a committed result stays
    #[command(after_help = "Example:\n  skysort clean s3://lake/sorted/")]
    Clean(job::Job),
    /// Create or update the Lambda function and its role
    Deploy(deploy::Deploy),
    /// Check a deployment's permissions, and measure its workers for the planner
    Doctor(doctor::Doctor),
    /// Remove the Lambda function and its role; no data is touched
    Undeploy(deploy::Target),
    /// Serve a stand-in for S3 and Lambda, with their limits and faults
    #[command(after_help = local_cloud::EXAMPLES)]
    LocalCloud(Box<skysort_local_cloud::Options>),
    /// Run the planner and the scheduler in virtual time, against a model of S3 and Lambda
    Simulate(Box<simulate::Simulate>),
    /// Print a script that completes commands in your shell
    #[command(after_help = "Example:\n  source <(skysort completions bash)")]
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
    /// Do the tasks that a driver on this machine sends to standard input
    #[command(hide = true)]
    Worker {
        /// Take them from Lambda's Runtime API instead
        #[arg(long)]
        lambda: bool,
    },
}

impl Cli {
    /// Does what the command line says.
    pub fn run(self, adviser: &Adviser) -> anyhow::Result<()> {
        // Over plain HTTP each invocation holds a socket, and a laptop's soft limit is as low as 256.
        // A function's limit is the platform's to set.
        if !matches!(self.command, Command::Worker { lambda: true }) {
            rlimit::increase_nofile_limit(u64::MAX)?;
        }
        self.log.start(match self.command {
            Command::Simulate(_) => Clock::Virtual(tokio::time::Instant::now()),
            _ => Clock::Wall,
        })?;
        match self.command {
            Command::Demo(demo) => block_on(demo.run()),
            Command::Sort(sort) => block_on(sort.run(adviser)),
            Command::Append(append) => block_on(append.run()),
            Command::Compact(compact) => block_on(compact.run()),
            Command::Delete(delete) => block_on(delete.run()),
            Command::Expire(expire) => block_on(expire.run()),
            Command::Register(register) => block_on(register.run()),
            Command::Resume(resume) => block_on(resume.run(adviser)),
            Command::Wait(wait) => block_on(wait.run(adviser)),
            Command::Gen(generate) => block_on(generate.run()),
            Command::Verify(verify) => block_on(verify.run()),
            Command::Cat(cat) => block_on(cat.run()),
            Command::Files(files) => block_on(files.run()),
            Command::Status(status) => block_on(status.run(adviser)),
            Command::Jobs(jobs) => block_on(jobs.run()),
            Command::Report(report) => block_on(report.run()),
            Command::Cancel(job) => block_on(job.cancel()),
            Command::Clean(job) => block_on(job.clean()),
            Command::Deploy(arguments) => block_on(deploy::deploy(arguments)),
            Command::Doctor(doctor) => block_on(doctor.run()),
            Command::Undeploy(target) => block_on(deploy::undeploy(target)),
            Command::LocalCloud(options) => block_on(local_cloud::run(*options)),
            Command::Simulate(simulate) => simulate.run(),
            Command::Completions { shell } => print_completions(shell),
            Command::Worker { lambda: false } => Ok(skysort_engine::worker::serve_stdio()?),
            Command::Worker { lambda: true } => Ok(skysort_engine::worker::serve_lambda(false)?),
        }
    }
}

fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(command);
    skysort_engine::runtime::end(runtime);
    result
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "skysort", &mut script);
    println!("{}", String::from_utf8(script)?.trim_end());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_example_in_the_help_parses() {
        let cli = Cli::command();
        let helps = cli
            .get_subcommands()
            .chain([&cli])
            .filter_map(|command| command.get_after_help());
        let helps: Vec<_> = helps.map(ToString::to_string).collect();
        let examples: Vec<_> = helps
            .iter()
            .flat_map(|help| help.lines())
            .filter(|l| l.starts_with("  skysort "))
            .collect();
        assert!(examples.len() > 10);
        for example in examples {
            // A remark follows two spaces.
            let command = example.trim().split("  ").next().unwrap();
            let words = shlex::split(command).unwrap().into_iter();
            let words = words.take_while(|word| word != "|" && word != ">");
            if let Err(error) = Cli::try_parse_from(words) {
                panic!("{example}: {error}");
            }
        }
    }
}
