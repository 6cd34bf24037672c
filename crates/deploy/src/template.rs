//! The plan of a first deploy, as a CloudFormation template.

use aws_sdk_s3::types::ServerSideEncryptionRule;
use serde_json::{Map, Value, json};

use crate::function::Function;
use crate::plan::{Change, Companion};
use crate::{Architecture, Error, Plan, Step, buckets, function, role};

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
    pub function: &'a Function,
    pub account: &'a str,
    pub region: &'a str,
}

impl Template {
    /// The name of its only parameter.
    pub const BUCKET_PARAMETER: &str = "WorkerBucket";

    /// `plan` must have been made from nothing.
    pub(crate) fn new(plan: &Plan, place: &Place) -> Result<Self, Error> {
        let mut declarer = Declarer {
            plan,
            resources: Map::new(),
            offered: Vec::new(),
        };
        let first = Subject {
            id: FUNCTION,
            function: place.function,
            runs_drivers: false,
        };
        plan.steps
            .iter()
            .for_each(|Step(change)| declarer.declare(first, change));
        let Declarer {
            mut resources,
            offered,
            ..
        } = declarer;
        // The first function offers them to jobs as soon as it exists.
        resources[FUNCTION]["DependsOn"] = json!(offered);
        let text = format!("{:#}", without_nulls(document(resources, place)));
        if text.contains(DYNAMIC_REFERENCE) {
            return Err(Error::NotLiteral(DYNAMIC_REFERENCE));
        }
        let architecture = plan
            .worker
            .as_ref()
            .expect("a first deploy uploads a worker")
            .architecture();
        Ok(Self {
            text,
            architecture,
            worker_key: worker_key(architecture),
        })
    }
}

/// Turns the changes of a plan into resources.
struct Declarer<'a> {
    plan: &'a Plan,
    resources: Map<String, Value>,
    /// The ids of the scratch buckets, and then of the companions.
    offered: Vec<String>,
}

/// The function that a change is made to, with its id among the resources.
#[derive(Clone, Copy)]
struct Subject<'a> {
    id: &'a str,
    function: &'a Function,
    runs_drivers: bool,
}

impl Declarer<'_> {
    fn declare(&mut self, subject: Subject, change: &Change) {
        let (role_id, given_role) = match subject.runs_drivers {
            true => ("DriverRole", &self.plan.driver_role_arn),
            false => ("Role", &self.plan.role_arn),
        };
        let resources = &mut self.resources;
        match change {
            Change::OfDriverRole(change) => self.declare(
                Subject {
                    runs_drivers: true,
                    ..subject
                },
                change,
            ),
            Change::OfCompanions(companions) => {
                for Companion {
                    function,
                    runs_drivers,
                    changes,
                } in companions
                {
                    let id = match runs_drivers {
                        true => format!("Driver{FUNCTION}"),
                        false => format!(
                            "Extra{}{FUNCTION}",
                            function.name().rsplit('-').next().unwrap_or_default()
                        ),
                    };
                    let subject = Subject {
                        id: &id,
                        function,
                        runs_drivers: *runs_drivers,
                    };
                    changes
                        .iter()
                        .for_each(|change| self.declare(subject, change));
                    self.offered.push(id);
                }
            }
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
                resources.insert(role_id.into(), resource("AWS::IAM::Role", properties));
            }
            Change::PutPolicy { document, .. } => {
                let document: Value = serde_json::from_str(document).expect("a policy is JSON");
                resources[role_id]["Properties"]["Policies"] =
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
                let id = format!("Scratch{}", self.offered.len());
                resources.insert(id.clone(), resource("AWS::S3::Bucket", properties));
                self.offered.push(id);
            }
            Change::CreateFunction {
                worker,
                memo,
                settings,
                tags,
            } => {
                let architecture = worker.architecture();
                let role_arn = match given_role {
                    Some(given) => json!(given),
                    None => json!({"Fn::GetAtt": [role_id, "Arn"]}),
                };
                let mut remembered = Vec::from_iter(memo.tags());
                remembered.sort();
                let remembered = remembered.iter().map(|(key, it)| (&**key, &**it));
                let properties = json!({
                    "FunctionName": subject.function.name(),
                    "Description": function::DESCRIPTION,
                    "Runtime": function::RUNTIME.as_str(),
                    "Handler": function::HANDLER,
                    "Architectures": [architecture.lambda_name()],
                    "Code": {"S3Bucket": {"Ref": Template::BUCKET_PARAMETER}, "S3Key": worker_key(architecture)},
                    "Role": role_arn,
                    "MemorySize": settings.memory_mib,
                    "Timeout": function::TIMEOUT_SECONDS,
                    "Environment": {"Variables": subject.function.marked(settings.variables())},
                    "Tags": tag_list(tags.and_owner().chain(remembered)),
                });
                resources.insert(
                    subject.id.into(),
                    resource("AWS::Lambda::Function", properties),
                );
            }
            Change::LimitEvents => {
                let properties = json!({
                    "FunctionName": {"Ref": subject.id},
                    "Qualifier": "$LATEST",
                    "MaximumRetryAttempts": function::MAX_RETRIES,
                    "MaximumEventAgeInSeconds": function::MAX_EVENT_AGE_SECONDS,
                });
                let events = resource("AWS::Lambda::EventInvokeConfig", properties);
                resources.insert(subject.id.replace(FUNCTION, "Events"), events);
            }
            Change::AllowRecursion => {
                resources[subject.id]["Properties"]["RecursiveLoop"] = json!("Allow")
            }
            // The function is declared with its tags and its final settings.
            Change::Remember { .. } | Change::UpdateSettings(_) | Change::AwaitPolicies => {}
            Change::BoundRole { .. }
            | Change::TagRole(_)
            | Change::BeginUpdate(_)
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
}

fn worker_key(architecture: Architecture) -> String {
    format!(
        "skysort-worker-{}-{architecture}.zip",
        env!("CARGO_PKG_VERSION")
    )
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
        "Description": "The functions of skysort, their roles and their scratch buckets",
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
