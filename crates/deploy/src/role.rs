//! The workers' role in IAM, or the drivers'.

use std::sync::OnceLock;

use aws_config::SdkConfig;
use aws_sdk_iam::types::Tag;
use percent_encoding::percent_decode_str;
use serde_json::{Value, json};
use skysort_engine::aws::{WholeXml, config_for};

use crate::error::if_exists;
use crate::retry::patiently;
use crate::{Error, FunctionName, OWNER_TAG, Tags};

pub(crate) const POLICY_NAME: &str = "skysort-locations";
pub(crate) const DESCRIPTION: &str = "Functions of skysort. Remove with: skysort undeploy";

/// A role as it stands.
pub(crate) struct Existing {
    pub arn: String,
    pub policy: Option<Value>,
    pub tags: Tags,
    pub boundary: Option<String>,
}

#[derive(Debug)]
pub(crate) struct Role {
    iam: aws_sdk_iam::Client,
    name: String,
    created_arn: OnceLock<String>,
}

impl Role {
    /// Roles are global, so the name holds the region: removing one region's deployment leaves the
    /// others working.
    pub fn new(config: &SdkConfig, function: &FunctionName, holder: &str, region: &str) -> Self {
        let iam =
            aws_sdk_iam::config::Builder::from(&config_for(config, "IAM")).interceptor(WholeXml);
        Self {
            iam: aws_sdk_iam::Client::from_conf(iam.build()),
            name: format!("{function}-{holder}-{region}"),
            created_arn: OnceLock::new(),
        }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn has_arn(&self, arn: &str) -> bool {
        arn.rsplit('/').next() == Some(&self.name)
    }

    /// Fails if the role is someone else's.
    pub async fn describe(&self) -> Result<Option<Existing>, Error> {
        let role = self
            .iam
            .get_role()
            .role_name(&self.name)
            .send()
            .await
            .map_err(Error::of("iam:GetRole"));
        let Some(role) = if_exists(role)?.and_then(|output| output.role) else {
            return Ok(None);
        };
        // IAM ignores case in names, and Lambda does not: this may be another function's role.
        if role.role_name != self.name {
            return Err(Error::NotOurs {
                kind: "role",
                name: role.role_name,
            });
        }
        if !role
            .tags()
            .iter()
            .any(|tag| (tag.key(), tag.value()) == OWNER_TAG)
        {
            return Err(Error::NotOurs {
                kind: "role",
                name: self.name.clone(),
            });
        }
        Ok(Some(Existing {
            tags: Tags::among(role.tags().iter().map(|it| (it.key(), it.value()))),
            boundary: (role.permissions_boundary).and_then(|it| it.permissions_boundary_arn),
            arn: role.arn,
            policy: self.policy().await?,
        }))
    }

    /// The same, but nothing if the role is someone else's, or these credentials may not look at it.
    pub async fn describe_if_own(&self) -> Result<Option<Existing>, Error> {
        match self.describe().await {
            Err(Error::Denied { .. } | Error::NotOurs { .. }) => Ok(None),
            described => described,
        }
    }

    /// Fails unless the role's policy is the `expected` one.
    pub async fn expect_policy(&self, expected: Option<&Value>) -> Result<(), Error> {
        match self.policy().await?.as_ref() == expected {
            true => Ok(()),
            false => Err(Error::Clash("the role's policy")),
        }
    }

    async fn policy(&self) -> Result<Option<Value>, Error> {
        let request = self.iam.get_role_policy().role_name(&self.name);
        let policy = request.policy_name(POLICY_NAME).send().await;
        // IAM returns documents percent-encoded, and this SDK leaves them so.
        Ok(
            if_exists(policy.map_err(Error::of("iam:GetRolePolicy")))?.and_then(|it| {
                serde_json::from_str(&percent_decode_str(&it.policy_document).decode_utf8_lossy())
                    .ok()
            }),
        )
    }

    /// Its ARN once it has been created here, and until then nothing.
    pub fn created_arn(&self) -> &str {
        self.created_arn.get().map_or("", String::as_str)
    }

    pub async fn create(&self, tags: &Tags, boundary: Option<String>) -> Result<(), Error> {
        let request = self
            .iam
            .create_role()
            .role_name(&self.name)
            .description(DESCRIPTION)
            .assume_role_policy_document(trust().to_string())
            .set_permissions_boundary(boundary)
            .set_tags(Some(tag_list(tags)));
        match request.send().await.map_err(Error::of("iam:CreateRole")) {
            Err(error) if error.code() == Some("EntityAlreadyExists") => {
                Err(Error::Clash("the role"))
            }
            created => {
                let arn = created?.role.map(|role| role.arn);
                self.created_arn.get_or_init(|| arn.unwrap_or_default());
                Ok(())
            }
        }
    }

    pub async fn put_policy(&self, document: &str) -> Result<(), Error> {
        let request = self
            .iam
            .put_role_policy()
            .role_name(&self.name)
            .policy_name(POLICY_NAME);
        let request = request.policy_document(document);
        patiently("iam:PutRolePolicy", || request.clone().send()).await?;
        Ok(())
    }

    pub async fn bound(&self, boundary: &str) -> Result<(), Error> {
        let request = self.iam.put_role_permissions_boundary();
        let request = request.role_name(&self.name).permissions_boundary(boundary);
        let reply = request.send().await;
        reply.map_err(Error::of("iam:PutRolePermissionsBoundary"))?;
        Ok(())
    }

    pub async fn tag(&self, tags: &Tags) -> Result<(), Error> {
        let request = self.iam.tag_role().role_name(&self.name);
        let reply = request.set_tags(Some(tag_list(tags))).send().await;
        reply.map(drop).map_err(Error::of("iam:TagRole"))
    }

    /// IAM refuses while the role has a policy that someone else added. That is theirs to remove.
    pub async fn delete(&self) -> Result<(), Error> {
        let policy = self
            .iam
            .delete_role_policy()
            .role_name(&self.name)
            .policy_name(POLICY_NAME)
            .send()
            .await;
        if_exists(policy.map_err(Error::of("iam:DeleteRolePolicy")))?;
        if_exists(
            self.iam
                .delete_role()
                .role_name(&self.name)
                .send()
                .await
                .map_err(Error::of("iam:DeleteRole")),
        )
        .map(drop)
    }
}

/// The policy that lets Lambda assume the role.
pub(crate) fn trust() -> Value {
    json!({
        "Version": "2012-10-17",
        "Statement": [{"Effect": "Allow", "Principal": {"Service": "lambda.amazonaws.com"}, "Action": "sts:AssumeRole"}],
    })
}

fn tag_list(tags: &Tags) -> Vec<Tag> {
    let tag = |(key, value)| Tag::builder().key(key).value(value).build();
    let list: Result<_, _> = tags.and_owner().map(tag).collect();
    list.expect("a tag needs only a key and a value")
}
