//! The plan of a first deploy, as a CloudFormation template.

use aws_sdk_s3::types::ServerSideEncryptionRule;
use serde_json::{Map, Value, json};

use crate::plan::Change;
use crate::{Architecture, Error, Plan, Step, buckets, function, role};

const ROLE: &str = "Role";
const FUNCTION: &str = "Function";
/// CloudFormation replaces text that starts so, wherever it stands, and has no escape for it.
const DYNAMIC_REFERENCE: &str = "{{resolve:";

/// A template, and what it needs.
#[derive(Debug)]
pub struct Template {
    /// The template, in JSON.
    pub text: String,
    /// The processor of the worker that it expects.
    pub architecture: Architecture,
    /// That worker's key, in the bucket that the parameter [`Self::BUCKET_PARAMETER`] names.
    pub worker_key: String,
}

/// Where a deployment is, which its buckets' names and its policy depend on.
pub(crate) struct Place<'a> {
    pub function: &'a str,
    pub account: &'a str,
    pub region: &'a str,
}

impl Template {
    /// The name of its only parameter.
    pub const BUCKET_PARAMETER: &str = "WorkerBucket";

    /// `plan` must have been made from nothing.
    pub(crate) fn new(plan: &Plan, place: &Place) -> Result<Self, Error> {
        let role_arn = match &plan.role_arn {
            Some(given) => json!(given),
            None => json!({"Fn::GetAtt": [ROLE, "Arn"]}),
        };
        let mut resources = Map::new();
        let mut scratch = Vec::new();
        let mut code = None;
        for Step(change) in &plan.steps {
            match change {
                Change::CreateRole {
                    name,
                    tags,
                    boundary,
                } => {
                    let properties = json!({
                        "RoleName": name,
                        "Description": role::DESCRIPTION,
                        "AssumeRolePolicyDocument": role::trust(),
                        "PermissionsBoundary": boundary,
                        "Tags": tag_list(tags.and_owner()),
                    });
                    resources.insert(ROLE.into(), resource("AWS::IAM::Role", properties));
                }
                Change::PutPolicy { document, .. } => {
                    let document: Value = serde_json::from_str(document).expect("a policy is JSON");
                    resources[ROLE]["Properties"]["Policies"] =
                        json!([{"PolicyName": role::POLICY_NAME, "PolicyDocument": document}]);
                }
                Change::SetUpBucket {
                    name,
                    encryption,
                    tags,
                    ..
                } => {
                    let properties = json!({
                        "BucketName": name,
                        "PublicAccessBlockConfiguration": public_access_block(),
                        "LifecycleConfiguration": lifecycle(),
                        "BucketEncryption": encryption.as_ref().map(bucket_encryption),
                        "Tags": tag_list(tags.and_owner()),
                    });
                    let id = format!("Scratch{}", scratch.len());
                    resources.insert(id.clone(), resource("AWS::S3::Bucket", properties));
                    scratch.push(id);
                }
                Change::CreateFunction {
                    worker,
                    memo,
                    settings,
                    tags,
                } => {
                    let architecture = worker.architecture();
                    let version = env!("CARGO_PKG_VERSION");
                    let key = format!("skysort-worker-{version}-{architecture}.zip");
                    let mut remembered = Vec::from_iter(memo.tags());
                    remembered.sort();
                    let remembered = remembered.iter().map(|(key, it)| (&**key, &**it));
                    let properties = json!({
                        "FunctionName": place.function,
                        "Description": function::DESCRIPTION,
                        "Runtime": function::RUNTIME.as_str(),
                        "Handler": function::HANDLER,
                        "Architectures": [architecture.lambda_name()],
                        "Code": {"S3Bucket": {"Ref": Self::BUCKET_PARAMETER}, "S3Key": key},
                        "Role": role_arn,
                        "MemorySize": settings.memory_mib,
                        "Timeout": function::TIMEOUT_SECONDS,
                        "Environment": {"Variables": settings.variables()},
                        "Tags": tag_list(tags.and_owner().chain(remembered)),
                    });
                    let mut function = resource("AWS::Lambda::Function", properties);
                    // It offers the buckets to jobs as soon as it exists.
                    function["DependsOn"] = json!(scratch);
                    resources.insert(FUNCTION.into(), function);
                    code = Some((architecture, key));
                }
                Change::LimitEvents => {
                    let properties = json!({
                        "FunctionName": {"Ref": FUNCTION},
                        "Qualifier": "$LATEST",
                        "MaximumRetryAttempts": function::MAX_RETRIES,
                        "MaximumEventAgeInSeconds": function::MAX_EVENT_AGE_SECONDS,
                    });
                    let events = resource("AWS::Lambda::EventInvokeConfig", properties);
                    resources.insert("Events".into(), events);
                }
                // The function is declared with its tags and its final settings.
                Change::Remember { .. } | Change::UpdateSettings(_) => {}
                Change::BoundRole { .. }
                | Change::TagRole(_)
                | Change::TagFunction(_)
                | Change::Forget { .. }
                | Change::SuspendVersioning { .. }
                | Change::UpdateCode { .. }
                | Change::PublishSizes { .. }
                | Change::WithdrawSize { .. }
                | Change::DeleteFunction
                | Change::DeleteBucket { .. }
                | Change::DeleteRole { .. } => unreachable!("a template's plan has no {change:?}"),
            }
        }
        let text = format!("{:#}", without_nulls(document(resources, place)));
        if text.contains(DYNAMIC_REFERENCE) {
            return Err(Error::NotLiteral(DYNAMIC_REFERENCE));
        }
        let (architecture, worker_key) = code.expect("a first deploy creates the function");
        Ok(Self {
            text,
            architecture,
            worker_key,
        })
    }
}

fn document(resources: Map<String, Value>, place: &Place) -> Value {
    let expect = |parameter: &str, value: &str| {
        json!({
            "Assert": {"Fn::Equals": [{"Ref": parameter}, value]},
            "AssertDescription": format!("This template was printed for {value}. Print it again for here."),
        })
    };
    json!({
        "AWSTemplateFormatVersion": "2010-09-09",
        "Description": "The workers of skysort: a function, its role and its scratch buckets",
        "Parameters": {
            Template::BUCKET_PARAMETER: {
                "Type": "String",
                "Description": "A bucket in this region that holds what `skysort deploy --print worker` gives",
            },
        },
        "Rules": {
            "Place": {
                "Assertions": [
                    expect("AWS::AccountId", place.account),
                    expect("AWS::Region", place.region),
                ],
            },
        },
        "Resources": resources,
    })
}

fn resource(kind: &str, properties: Value) -> Value {
    json!({"Type": kind, "Properties": properties})
}

fn tag_list<'a>(tags: impl Iterator<Item = (&'a str, &'a str)>) -> Value {
    let pair = |(key, value)| json!({"Key": key, "Value": value});
    tags.map(pair).collect()
}

fn public_access_block() -> Value {
    let block = buckets::private();
    json!({
        "BlockPublicAcls": block.block_public_acls,
        "BlockPublicPolicy": block.block_public_policy,
        "IgnorePublicAcls": block.ignore_public_acls,
        "RestrictPublicBuckets": block.restrict_public_buckets,
    })
}

fn lifecycle() -> Value {
    let rule = buckets::expiry_rule();
    let noncurrent = rule.noncurrent_version_expiration();
    let abort = rule.abort_incomplete_multipart_upload();
    json!({"Rules": [{
        "Id": rule.id,
        "Status": rule.status.as_str(),
        "ExpirationInDays": rule.expiration().and_then(|it| it.days),
        "NoncurrentVersionExpiration": {"NoncurrentDays": noncurrent.and_then(|it| it.noncurrent_days)},
        "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": abort.and_then(|it| it.days_after_initiation)},
    }]})
}

fn bucket_encryption(rule: &ServerSideEncryptionRule) -> Value {
    let default = rule.apply_server_side_encryption_by_default().map(
        |it| json!({"SSEAlgorithm": it.sse_algorithm.as_str(), "KMSMasterKeyID": it.kms_master_key_id}),
    );
    let blocked = rule.blocked_encryption_types().map(|blocked| {
        let types = blocked.encryption_type().iter().map(|it| it.as_str());
        json!({"EncryptionType": Vec::from_iter(types)})
    });
    json!({"ServerSideEncryptionConfiguration": [{
        "ServerSideEncryptionByDefault": default,
        "BucketKeyEnabled": rule.bucket_key_enabled,
        "BlockedEncryptionTypes": blocked,
    }]})
}

/// CloudFormation refuses a property that is null.
fn without_nulls(value: Value) -> Value {
    match value {
        Value::Object(fields) => (fields.into_iter())
            .filter(|(_, value)| !value.is_null())
            .map(|(name, value)| (name, without_nulls(value)))
            .collect(),
        Value::Array(items) => items.into_iter().map(without_nulls).collect(),
        other => other,
    }
}
