//! `skysort deploy` and `skysort undeploy`.

use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use skysort_deploy::{
    Access, Architecture, Deployer, Error, FunctionName, Location, MOST_SCRATCH_BUCKETS, Plan,
    Policy, Request,
};
use skysort_engine::{ErrorKind, aws};

use crate::flags::AwsFlags;

/// How often a deploy starts again because another has changed something meanwhile.
const MOST_CLASHES: u32 = 4;
/// How long to wait for credentials.
const PATIENCE: Duration = Duration::from_secs(60);

const EXAMPLES: &str = "\
Examples:
  skysort deploy --input s3://bucket/raw/ --output s3://bucket/sorted/
  skysort deploy --input s3://bucket/more/     add a location
  skysort deploy                               after installing a new version";

/// The arguments of `deploy`.
#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Deploy {
    /// Key, prefix or bucket that the workers may only read; repeat for more
    #[arg(long = "input", value_name = "S3_PATH")]
    inputs: Vec<Location>,
    /// Prefix or bucket that the workers may read, write and delete in; repeat for more
    #[arg(long = "output", value_name = "S3_PATH")]
    outputs: Vec<Location>,
    /// KMS key that the workers need, besides the buckets' default keys; repeat for more
    #[arg(long = "kms-key", value_name = "ARN", value_parser = parse_arn)]
    kms_keys: Vec<String>,
    /// Withdraw the locations and keys of earlier deploys, instead of adding to them
    #[arg(long, requires = "outputs")]
    replace: bool,
    /// Role that your administrator made for the workers; nothing in IAM is then changed
    #[arg(long, value_name = "ARN", value_parser = parse_arn)]
    role: Option<String>,
    /// The largest worker's memory; smaller sizes are made too [default: unchanged, at first 2GiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_memory_mib)]
    memory: Option<i32>,
    /// Buckets to keep for intermediates; each adds its own request rate [default: unchanged, at
    /// first 16]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(..=i64::from(MOST_SCRATCH_BUCKETS)))]
    scratch_buckets: Option<u32>,
    /// The workers' processor, x86_64 or arm64 [default: unchanged, at first this machine's on
    /// Linux, else x86_64]
    #[arg(long)]
    arch: Option<Architecture>,
    /// Linux build of this version of skysort-worker to upload [default: find or build one]
    #[arg(long, value_name = "FILE")]
    worker_binary: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

/// Which deployment to change: all the arguments of `undeploy`.
#[derive(Args)]
pub struct Target {
    /// Name of the Lambda function
    #[arg(long, value_name = "NAME", default_value = "skysort")]
    function: FunctionName,
    /// Print what would change, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    aws: AwsFlags,
}

/// Creates or updates the function and its role.
pub async fn deploy(arguments: Deploy) -> anyhow::Result<()> {
    let request = Request {
        access: Access {
            inputs: arguments.inputs.into_iter().collect(),
            outputs: arguments.outputs.into_iter().collect(),
            kms_keys: arguments.kms_keys.into_iter().collect(),
        },
        replace_access: arguments.replace,
        role_arn: arguments.role,
        memory_mib: arguments.memory,
        scratch_buckets: arguments.scratch_buckets,
        architecture: arguments.arch,
        worker_binary: arguments.worker_binary,
    };
    let Target {
        function,
        dry_run,
        aws,
    } = arguments.target;
    let config = aws::load(&aws.into(), PATIENCE).await?;
    let deployer = Deployer::connect(&config, function).await?;
    match meet(&deployer, &request, dry_run).await {
        Err(Error::NoScratch(cause)) => {
            eprintln!(
                "Going on with no scratch buckets, so large jobs will be slower. --scratch-buckets \
                 adds them once this is put right: {cause}"
            );
            let request = Request {
                scratch_buckets: Some(0),
                ..request
            };
            Ok(meet(&deployer, &request, dry_run).await?)
        }
        done => Ok(done?),
    }
}

/// Makes the deployment as `request` asks.
async fn meet(deployer: &Deployer, request: &Request, dry_run: bool) -> Result<(), Error> {
    for _ in 1..MOST_CLASHES {
        match try_to_meet(deployer, request, dry_run).await {
            Err(Error::Clash(what)) => eprintln!("Another deploy has changed {what} meanwhile."),
            done => return done,
        }
    }
    try_to_meet(deployer, request, dry_run).await
}

async fn try_to_meet(deployer: &Deployer, request: &Request, dry_run: bool) -> Result<(), Error> {
    let plan = deployer.plan_deploy(request).await?;
    match &plan.policy {
        Some(Policy::Needed(policy)) => {
            println!(
                "The role is not skysort's to change. It needs this policy, in place of any that \
                 was printed before:\n{policy}"
            );
            if dry_run && !plan.steps.is_empty() {
                println!(
                    "Run this without --dry-run too, or later policies will lack what it adds."
                );
            }
        }
        Some(Policy::Kept(policy)) if dry_run => println!("The role's policy:\n{policy}"),
        _ => {}
    }
    carry_out(deployer, plan, dry_run, "is up to date").await
}

/// Removes the function, its role and its scratch buckets.
pub async fn undeploy(
    Target {
        function,
        dry_run,
        aws,
    }: Target,
) -> anyhow::Result<()> {
    let deployer = Deployer::connect(&aws::load(&aws.into(), PATIENCE).await?, function).await?;
    let plan = deployer.plan_undeploy().await?;
    Ok(carry_out(&deployer, plan, dry_run, "is gone").await?)
}

async fn carry_out(
    deployer: &Deployer,
    plan: Plan,
    dry_run: bool,
    result: &str,
) -> Result<(), Error> {
    plan.notes.iter().for_each(|note| eprintln!("{note}"));
    if dry_run && !plan.steps.is_empty() {
        println!("For the function {deployer}, this would:");
        plan.steps.iter().for_each(|step| println!("- {step}"));
    } else {
        let notes = deployer.apply(plan, |step| eprintln!("- {step}")).await?;
        notes.iter().for_each(|note| eprintln!("{note}"));
        println!("The function {deployer} {result}.");
    }
    Ok(())
}

/// A deployment's `error`, with the kind that a program can act on.
pub fn typed(error: Error) -> skysort_engine::Error {
    let kind = match error {
        Error::Unreachable { .. } | Error::Clash(_) => ErrorKind::Outage,
        _ => ErrorKind::Setup,
    };
    kind.error(format!("{:#}", anyhow::Error::from(error)))
}

fn parse_memory_mib(text: &str) -> Result<i32, &'static str> {
    let mib = parse_size::parse_size(text)
        .ok()
        .and_then(|bytes| i32::try_from(bytes.div_ceil(1 << 20)).ok());
    mib.filter(|mib| (128..=10_240).contains(mib))
        .ok_or("expected a size from 128MiB to 10GiB")
}

fn parse_arn(text: &str) -> Result<String, &'static str> {
    text.starts_with("arn:")
        .then(|| text.to_owned())
        .ok_or("expected a whole ARN, which starts with arn:")
}
