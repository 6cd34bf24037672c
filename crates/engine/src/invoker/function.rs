//! A Lambda function's configuration: its limits, its measured speeds and what it offers.

use std::collections::HashMap;
use std::time::Duration;

use aws_sdk_lambda::config::http::HttpResponse;
use aws_sdk_lambda::error::{ProvideErrorMetadata, SdkError};
use aws_sdk_lambda::{Client, types};
use skysort_core::cost::Architecture;
use skysort_core::measured::Measured;
use skysort_core::platform::{MemorySizes, Platform};
use tokio::time::{Instant, sleep, timeout};

use super::offer::{Offer, VPC_WITH_S3_ENDPOINT, network, vpc_id};
use crate::error::{Error, ErrorKind, Remedy, Result, describe};

/// The variable that holds a function's speeds. `deploy` keeps it, as it does any other's.
const MEASURED: &str = "SKYSORT_MEASURED";
/// The SDK has already tried three times when a lookup fails.
const PAUSE: Duration = Duration::from_secs(1);
/// How long one lookup may be silent, however much or little patience is left.
const SHORTEST_TRY: Duration = Duration::from_secs(5);
const LONGEST_TRY: Duration = Duration::from_secs(30);

/// Gives the function's limits, and as much of its offer as can be used. It asks for as long as
/// `patience`, if Lambda does not answer.
pub(super) async fn look_up(
    client: &Client,
    function: &str,
    patience: Duration,
) -> Result<(Platform, Offer)> {
    let started = Instant::now();
    loop {
        let limit = (patience.saturating_sub(started.elapsed())).clamp(SHORTEST_TRY, LONGEST_TRY);
        let answer = timeout(limit, look_up_once(client, function)).await;
        let silence = || {
            format!(
                "Lambda did not answer for {} s",
                started.elapsed().as_secs()
            )
        };
        match answer.unwrap_or_else(|_| Err(ErrorKind::Outage.error(silence()))) {
            Err(error) if error.kind() == ErrorKind::Outage && started.elapsed() < patience => {
                tracing::warn!(%error, "looking up the function again");
                sleep(PAUSE).await;
            }
            result => return result,
        }
    }
}

async fn look_up_once(client: &Client, function: &str) -> Result<(Platform, Offer)> {
    let (settings, reserved, account) = tokio::join!(
        client
            .get_function_configuration()
            .function_name(function)
            .send(),
        // Concurrency belongs to the function itself, not to an alias or a version of it.
        client
            .get_function_concurrency()
            .function_name(unqualified(function))
            .send(),
        client.get_account_settings().send(),
    );
    let settings = settings.map_err(|it| failure(&it, function, "GetFunctionConfiguration"))?;
    let reserved = reserved.map_err(|it| failure(&it, function, "GetFunctionConcurrency"))?;
    let account = account.map_err(|it| failure(&it, function, "GetAccountSettings"))?;

    let unreserved = account
        .account_limit
        .and_then(|limit| limit.unreserved_concurrent_executions);
    let concurrency = reserved.reserved_concurrent_executions.or(unreserved);
    let (Some(concurrency @ 1..), Some(memory_mib @ 1..), Some(timeout_s @ 1..)) =
        (concurrency, settings.memory_size, settings.timeout)
    else {
        return Err(ErrorKind::Setup.error(format!(
            "the function {function} is allowed no concurrency; raise its reserved concurrency"
        )));
    };
    let memory_bytes = (memory_mib as u64) << 20;
    let variables = variables(settings.environment(), function)?;
    // Only EC2's rights would show the VPC's routes, so the user is asked.
    if let Some(vpc) = vpc_id(settings.vpc_config())
        && variables.get(VPC_WITH_S3_ENDPOINT).map(String::as_str) != Some(vpc)
    {
        return Err(ErrorKind::Setup.error(format!(
            "the function {function} is in the VPC {vpc}, and may reach S3 through a NAT gateway, which \
             would add $140 or more for each TB that is sorted; take the function out of the VPC, or give \
             its subnets a gateway endpoint for S3, which is free, and then run \
             `skysort deploy --function {} --vpc-has-s3-endpoint`",
            &unqualified(function)[name_start(function)..]
        )));
    }
    let mut offer = Offer::from_variables(&variables);
    // The sizes and the other functions hold the latest code, which a named version need not. They have the network
    // of the last `deploy`, which the function may have left.
    if unqualified(function) != function || offer.network != network(settings.vpc_config()) {
        offer = Offer {
            scratch: offer.scratch,
            ..Offer::default()
        };
    }
    // Concurrency that is reserved is also a limit, which other functions would get round.
    if reserved.reserved_concurrent_executions.is_some() {
        offer.extra_functions = 0;
    }
    let smaller = offer.sizes.bytes().filter(|&bytes| bytes < memory_bytes);
    offer.sizes = MemorySizes::of(&Vec::from_iter(smaller.map(|bytes| bytes >> 20)));
    offer.driver =
        (offer.driver).map(|name| format!("{}{name}", &function[..name_start(function)]));
    let platform = Platform {
        smaller_sizes: offer.sizes,
        architecture: match settings.architectures() {
            [types::Architecture::Arm64] => Architecture::Arm64,
            _ => Architecture::X86_64,
        },
        scratch_buckets: offer.scratch.count,
        ..Platform::lambda(concurrency as u32, memory_bytes, timeout_s.into())
    };
    let platform = platform.on_functions(1 + offer.extra_functions);
    let measured = variables.get(MEASURED).and_then(|it| Measured::decode(it));
    let platform = measured.map_or(platform, |it| platform.with_measured(&it));
    tracing::debug!(function, ?platform, "looked up the function");
    // `deploy` makes the buckets in the function's account, which is the fifth field of its ARN.
    let account = (settings.function_arn()).and_then(|arn| arn.split(':').nth(4));
    offer.scratch.owner = (account.filter(|_| offer.scratch.count > 0)).map(str::to_owned);
    Ok((platform, offer))
}

/// Stores `measured` among the function's variables, unless they change meanwhile.
pub(super) async fn keep(client: &Client, function: &str, measured: &Measured) -> Result<()> {
    if unqualified(function) != function {
        let cause = "a version cannot be changed; name the function itself";
        return Err(ErrorKind::Usage.error(cause));
    }
    let request = client.get_function_configuration().function_name(function);
    let settings = request.send().await;
    let settings = settings.map_err(|it| failure(&it, function, "GetFunctionConfiguration"))?;
    let mut variables = variables(settings.environment(), function)?;
    variables.insert(MEASURED.to_owned(), measured.encode());
    let environment = types::Environment::builder().set_variables(Some(variables));
    let update = client
        .update_function_configuration()
        .function_name(function)
        .environment(environment.build())
        .set_revision_id(settings.revision_id);
    let updated = update.send().await.map(drop);
    updated.map_err(|it| failure(&it, function, "UpdateFunctionConfiguration"))
}

fn variables(
    environment: Option<&types::EnvironmentResponse>,
    function: &str,
) -> Result<HashMap<String, String>> {
    if let Some(error) = environment.and_then(|it| it.error()) {
        return Err(ErrorKind::Setup.error(format!(
            "the variables of the function {function}, which name its sizes and its scratch buckets, \
             cannot be read ({} {}); if they have a key of their own, you need kms:Decrypt on it",
            error.error_code().unwrap_or_default(),
            error.message().unwrap_or_default()
        )));
    }
    let variables = environment.and_then(|it| it.variables());
    Ok(variables.cloned().unwrap_or_default())
}

/// Where the name begins in `name` and in `arn:…:function:name`.
fn name_start(function: &str) -> usize {
    (function.find(":function:")).map_or(0, |at| at + ":function:".len())
}

/// `name:alias` and `arn:…:function:name:alias`, without the alias.
fn unqualified(function: &str) -> &str {
    let name_start = name_start(function);
    function[name_start..]
        .find(':')
        .map_or(function, |colon| &function[..name_start + colon])
}

/// Why Lambda did not carry out `action`. It is an [`Outage`](ErrorKind::Outage) if it is likely to
/// pass.
pub(super) fn failure<E>(error: &SdkError<E, HttpResponse>, function: &str, action: &str) -> Error
where
    E: ProvideErrorMetadata + std::error::Error + 'static,
{
    let message = error.message().unwrap_or_default();
    let status = error.raw_response().map(|reply| reply.status().as_u16());
    let Some(code) = error.code() else {
        let kind = match (error, status) {
            (SdkError::DispatchFailure(failure), _) if failure.is_user() => ErrorKind::Setup,
            (_, Some(status)) if !is_passing(status) => ErrorKind::Setup,
            _ => ErrorKind::Outage,
        };
        return kind.error(match status {
            Some(status @ 300..) => format!("Lambda answered {action} with HTTP status {status}"),
            _ => format!("Lambda did not answer: {}", describe(error)),
        });
    };
    let refusal = format!("Lambda refused {action} on {function}: {code} {message}");
    match code {
        "ResourceNotFoundException" => ErrorKind::Setup
            .error(format!(
                "there is no Lambda function {function} in this region"
            ))
            .with_remedy(Remedy::Deploy),
        // IAM takes some seconds to spread a new role, and only the wording tells this from a
        // missing permission.
        "AccessDeniedException" if message.contains("cannot be assumed") => {
            ErrorKind::Outage.error(refusal)
        }
        "AccessDeniedException" => ErrorKind::Setup.error(format!(
            "the credentials lack the permission lambda:{action} on {function} ({message})"
        )),
        "ExpiredTokenException" => {
            ErrorKind::Setup.error(format!("the AWS credentials have expired ({message})"))
        }
        // A request that was signed before the laptop slept arrives stale.
        "InvalidSignatureException" if message.contains("expired") => {
            ErrorKind::Outage.error(refusal)
        }
        _ if status.is_some_and(is_passing) => ErrorKind::Outage.error(refusal),
        _ => ErrorKind::Setup.error(refusal),
    }
}

/// 409 is a function that is being updated, and 200 a reply that was cut short.
fn is_passing(status: u16) -> bool {
    matches!(status, 200 | 408 | 409 | 429 | 500 | 502..)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_alias_is_cut_from_a_name_or_an_arn() {
        let arn = "arn:aws:lambda:us-east-1:123456789012:function:sort";
        for name in ["sort", "sort-function", arn] {
            assert_eq!(unqualified(name), name);
            assert_eq!(unqualified(&format!("{name}:live")), name);
        }
    }
}
