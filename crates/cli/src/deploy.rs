//! `skysort deploy` and `skysort undeploy`.

use std::io::{IsTerminal, Write};
use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, ValueEnum};
use skysort_deploy::{
    Access, Architecture, Deployer, Error, FunctionName, Location, MOST_SCRATCH_BUCKETS,
    MOST_WORKER_FUNCTIONS, Plan, Policy, Request, Tag, Template, zipped_worker,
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
  skysort deploy                               after installing a new version
  skysort deploy --output s3://bucket/sorted/ --print cloudformation > skysort.json";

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
    /// Role that your administrator made for the drivers; with --role alone, the laptop drives
    #[arg(long, value_name = "ARN", value_parser = parse_arn)]
    driver_role: Option<String>,
    /// IAM policy that bounds what the roles may do [default: unchanged, at first none]
    #[arg(long, value_name = "ARN", value_parser = parse_arn)]
    permissions_boundary: Option<String>,
    /// Tag to add to the functions, their roles and the scratch buckets; repeat for more
    #[arg(long = "tag", value_name = "KEY=VALUE")]
    tags: Vec<Tag>,
    /// The largest worker's memory; smaller sizes are made too [default: unchanged, at first 2GiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_memory_mib)]
    memory: Option<i32>,
    /// Buckets to keep for intermediates; each adds its own request rate [default: unchanged, at
    /// first 16]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(..=i64::from(MOST_SCRATCH_BUCKETS)))]
    scratch_buckets: Option<u32>,
    /// Functions that run workers; each starts 1,000 at once [default: one for each 500 of the quota]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=i64::from(MOST_WORKER_FUNCTIONS)))]
    functions: Option<u32>,
    /// The function is in a VPC that has a gateway endpoint for S3, so jobs may run on it
    #[arg(long)]
    vpc_has_s3_endpoint: bool,
    /// The workers' processor, x86_64 or arm64 [default: unchanged, at first this machine's on
    /// Linux, else x86_64]
    #[arg(long)]
    arch: Option<Architecture>,
    /// Linux build of this version of skysort-worker to upload [default: find or build one]
    #[arg(long, value_name = "FILE")]
    worker_binary: Option<PathBuf>,
    /// Change nothing, and print what an administrator needs to make the deployment
    #[arg(long, value_name = "WHAT", conflicts_with = "dry_run")]
    print: Option<Printed>,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Printed {
    /// A template of all that a first deploy makes
    Cloudformation,
    /// The zip file that the template needs
    Worker,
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

/// Creates or updates the functions and their roles.
pub async fn deploy(arguments: Deploy) -> anyhow::Result<()> {
    let mut request = Request {
        access: Access {
            inputs: arguments.inputs.into_iter().collect(),
            outputs: arguments.outputs.into_iter().collect(),
            kms_keys: arguments.kms_keys.into_iter().collect(),
        },
        replace_access: arguments.replace,
        role_arn: arguments.role,
        driver_role_arn: arguments.driver_role,
        functions: arguments.functions,
        is_alone: false,
        vpc_has_s3_endpoint: arguments.vpc_has_s3_endpoint,
        permissions_boundary: arguments.permissions_boundary,
        tags: arguments.tags.into_iter().collect(),
        memory_mib: arguments.memory,
        scratch_buckets: arguments.scratch_buckets,
        architecture: arguments.arch,
        worker_binary: arguments.worker_binary,
    };
    if arguments.print == Some(Printed::Worker) {
        return print_worker(&request).await;
    }
    let Target {
        function,
        dry_run,
        aws,
    } = arguments.target;
    let config = aws::load(&aws.into(), PATIENCE).await?;
    let deployer = Deployer::connect(&config, function).await?;
    let act = async |request: &Request| match arguments.print {
        Some(_) => print_template(&deployer, request).await,
        None => meet(&deployer, request, dry_run).await,
    };
    loop {
        match act(&request).await {
            Err(Error::NoScratch(cause)) => {
                eprintln!(
                    "Going on with no scratch buckets, so large jobs will be slower. --scratch-buckets \
                     adds them once this is put right: {cause}"
                );
                request.scratch_buckets = Some(0);
            }
            Err(Error::NoCompanions(cause)) if !request.is_alone => {
                eprintln!(
                    "Going on with one function, so large jobs will start more slowly, and each needs \
                     its `sort` to keep running. A deploy that names no location adds the others once \
                     this is put right: {cause}"
                );
                request.is_alone = true;
            }
            done => return Ok(done?),
        }
    }
}

async fn print_worker(request: &Request) -> anyhow::Result<()> {
    let mut out = std::io::stdout();
    if out.is_terminal() {
        let why = "the worker is a zip file; send it to a file, with > worker.zip";
        return Err(ErrorKind::Usage.error(why).into());
    }
    out.write_all(&zipped_worker(request).await?)?;
    Ok(out.flush()?)
}

async fn print_template(deployer: &Deployer, request: &Request) -> Result<(), Error> {
    let (plan, template) = deployer.plan_template(request).await?;
    plan.notes.iter().for_each(|note| eprintln!("{note}"));
    if let Some(Policy::Needed(policy)) = &plan.policy {
        eprintln!("The template leaves the given role alone. It needs this policy:\n{policy}");
    }
    if let Some(Policy::Needed(policy)) = &plan.driver_policy {
        eprintln!("The drivers' role needs this policy:\n{policy}");
    }
    println!("{}", template.text);
    eprintln!(
        "To make the function {deployer}, save this as skysort.json, and with a BUCKET in that region run:
  skysort deploy --print worker --arch {} | aws s3 cp - s3://BUCKET/{}
  aws cloudformation deploy --template-file skysort.json --s3-bucket BUCKET --stack-name STACK --capabilities CAPABILITY_NAMED_IAM \
         --parameter-overrides {}=BUCKET",
        template.architecture,
        template.worker_key,
        Template::BUCKET_PARAMETER,
    );
    Ok(())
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
    match &plan.driver_policy {
        Some(Policy::Needed(policy)) => println!("The drivers' role needs this policy:\n{policy}"),
        Some(Policy::Kept(policy)) if dry_run => println!("The drivers' policy:\n{policy}"),
        _ => {}
    }
    carry_out(deployer, plan, dry_run, "is up to date").await
}

/// Removes the functions, their roles and the scratch buckets.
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
