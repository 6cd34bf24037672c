//! A table in a catalog that speaks Iceberg's REST protocol.

mod glue;

use std::collections::HashMap;
use std::time::Duration;

use http::{Method, Request, StatusCode, header};
use iceberg::spec::{MAIN_BRANCH, TableMetadata};
use iceberg::{TableRequirement, TableUpdate};
use serde::Deserialize;
use serde_json::{Value, json};
use skysort_engine::aws::{self, Caller};
use skysort_engine::{Error, ErrorKind, Location, Result, Settings};

use super::{Version, blank};
use crate::objects::escape;
use crate::patience::Patience;
use crate::snapshot;

/// What stands between the levels of a namespace in a URL.
const LEVEL_SEPARATOR: &str = "\x1f";
/// A request may take as long as the patience, or at least so long.
const LEAST_TIMEOUT: Duration = Duration::from_secs(5);
const CONTENT_TYPE: &str = "content-type";
const JSON: &[(&str, &str)] = &[(CONTENT_TYPE, "application/json")];

/// A table's name in a REST catalog.
#[derive(Clone)]
pub struct RestAddress {
    /// The catalog's URL, without `/v1`.
    pub url: String,
    /// Which of its warehouses is meant, if it has several.
    pub warehouse: Option<String>,
    /// The namespace and the table, with dots between them.
    pub name: String,
    /// Where a new table is to lie, if the catalog is not to choose.
    pub location: Option<Location>,
    /// How requests say whose they are.
    pub authorization: Option<Authorization>,
}

/// How requests to a catalog say whose they are.
#[derive(Clone)]
pub enum Authorization {
    /// With this bearer token.
    Token(String),
    /// With the AWS credentials' signature for this service, such as `glue`.
    SigV4(String),
}

pub struct Rest {
    address: RestAddress,
    caller: Caller,
    patience: Duration,
    /// What the catalog calls the warehouse in its URLs, if it has several.
    prefix: Option<String>,
    /// The URL of the namespace's tables.
    tables: String,
    /// The table's name among those.
    table: String,
}

struct Reply {
    status: StatusCode,
    json: Value,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Config {
    defaults: HashMap<String, String>,
    overrides: HashMap<String, String>,
}

impl Rest {
    pub async fn connect(settings: &Settings, address: &RestAddress) -> Result<Self> {
        let address = &RestAddress {
            url: without_user(&address.url),
            ..address.clone()
        };
        let RestAddress { url, name, .. } = address;
        let is_whole = |_: &_| {
            name.split('.')
                .all(|it| !it.is_empty() && !it.contains('/'))
        };
        let (namespace, table) = name.rsplit_once('.').filter(is_whole).ok_or_else(|| {
            ErrorKind::Usage.error(format!(
                "with --catalog, TABLE is NAMESPACE.NAME, and not {name:?}"
            ))
        })?;
        if !url.starts_with("https://") && !url.starts_with("http://") {
            return Err(ErrorKind::Usage.error(format!(
                "--catalog {url:?} is not an https:// or http:// URL"
            )));
        }
        let caller = match &address.authorization {
            Some(Authorization::SigV4(service)) if service == "s3tables" => {
                return Err(table_buckets());
            }
            Some(Authorization::SigV4(service)) => {
                Caller::signing(&aws::load(&settings.aws, settings.patience).await?, service)
            }
            _ => Caller::unsigned(),
        };
        let mut rest = Self {
            address: address.clone(),
            caller,
            patience: settings.patience,
            prefix: None,
            tables: format!("{}/v1", url.trim_end_matches('/')),
            table: table.to_owned(),
        };
        let query = (address.warehouse.as_ref()).map(|it| format!("?warehouse={}", escape(it)));
        let url = format!("{}/config{}", rest.tables, query.unwrap_or_default());
        let config = rest.accept(rest.insist(Method::GET, &url, None).await?)?;
        let config: Config =
            serde_json::from_value(config).map_err(|it| rest.error(ErrorKind::Setup, it))?;
        if let Some(prefix) = config
            .overrides
            .get("prefix")
            .or(config.defaults.get("prefix"))
        {
            rest.tables += &format!("/{}", prefix.trim_matches('/'));
            rest.prefix = Some(prefix.clone());
        }
        let namespace = escape(&namespace.replace('.', LEVEL_SEPARATOR));
        rest.tables += &format!("/namespaces/{namespace}/tables");
        Ok(rest)
    }

    pub async fn load(&self) -> Result<Option<Version>> {
        let reply = self.insist(Method::GET, &self.table_url(), None).await?;
        if reply.status == StatusCode::NOT_FOUND {
            return (self.address.location.as_ref())
                .map(|it| blank(&it.to_string()))
                .transpose();
        }
        self.version_in(reply).map(Some)
    }

    /// A new table has no columns. Only the sort finds those, and it needs the table's location first.
    pub async fn load_or_create(&self) -> Result<Version> {
        if let Some(version) = self.load().await?.filter(|it| it.url.is_some()) {
            return Ok(version);
        }
        let mut body = json!({
            "name": self.table,
            "schema": {"type": "struct", "schema-id": 0, "fields": []},
            // It is optional, but not to Nessie.
            "stage-create": false,
            "properties": {"format-version": "2"},
        });
        if let Some(location) = &self.address.location {
            body["location"] = location.to_string().trim_end_matches('/').into();
        }
        let mut reply = self.insist(Method::POST, &self.tables, Some(&body)).await?;
        if reply.status == StatusCode::CONFLICT {
            reply = self.insist(Method::GET, &self.table_url(), None).await?;
        }
        if reply.status == StatusCode::BAD_REQUEST && self.address.location.is_none() {
            let advice = "; some catalogs, such as Glue, need a new table's --location";
            return Err(self.error(ErrorKind::Setup, reply.complaint() + advice));
        }
        self.version_in(reply)
    }

    pub async fn offer(&self, base: &TableMetadata, updates: Vec<TableUpdate>) -> Result<()> {
        use TableRequirement as Is;
        let mut requirements = vec![
            Is::UuidMatch { uuid: base.uuid() },
            Is::RefSnapshotIdMatch {
                r#ref: MAIN_BRANCH.to_owned(),
                snapshot_id: base.current_snapshot_id(),
            },
            Is::CurrentSchemaIdMatch {
                current_schema_id: base.current_schema_id(),
            },
            Is::LastAssignedFieldIdMatch {
                last_assigned_field_id: base.last_column_id(),
            },
            Is::DefaultSpecIdMatch {
                default_spec_id: base.default_partition_spec_id(),
            },
            Is::DefaultSortOrderIdMatch {
                default_sort_order_id: base.default_sort_order_id(),
            },
        ];
        // A catalog would drop a branch or a tag that has moved to a snapshot which this removes.
        if !(updates.iter()).any(|it| matches!(it, TableUpdate::AddSnapshot { .. })) {
            let others = snapshot::references(base)?
                .into_iter()
                .filter(|it| it.0 != MAIN_BRANCH);
            requirements.extend(others.map(|(name, it)| Is::RefSnapshotIdMatch {
                r#ref: name,
                snapshot_id: Some(it.snapshot_id),
            }));
        }
        let body = json!({"requirements": requirements, "updates": updates});
        match self
            .send(Method::POST, &self.table_url(), JSON, Some(&body))
            .await?
        {
            reply if reply.status == StatusCode::CONFLICT => Ok(()),
            reply => self.accept(reply).map(drop),
        }
    }

    /// The table's name, and all that tells its catalog from any other.
    pub fn home(&self) -> String {
        let RestAddress { url, name, .. } = &self.address;
        let warehouse = self.prefix.as_ref().or(self.address.warehouse.as_ref());
        let warehouse = warehouse.map(|it| format!(" (warehouse {it})"));
        format!(
            "{name} in {}{}",
            url.trim_end_matches('/'),
            warehouse.unwrap_or_default()
        )
    }

    /// Asks the catalog once to take the table that has this `version`. After an outage, the request may yet be served.
    pub async fn register(&self, version: &Version) -> Result<()> {
        let RestAddress {
            url,
            name,
            warehouse,
            authorization,
            ..
        } = &self.address;
        let is_glue =
            matches!(authorization, Some(Authorization::SigV4(service)) if service == "glue");
        let reply = match url
            .trim_end_matches('/')
            .strip_suffix("/iceberg")
            .filter(|_| is_glue)
        {
            // Glue's REST catalog cannot register a table, but shows one that its own API has been given.
            Some(endpoint) => {
                let mut body = json!({
                    "DatabaseName": name.rsplit_once('.').unwrap_or_default().0,
                    "TableInput": {
                        "Name": self.table,
                        "TableType": "EXTERNAL_TABLE",
                        "Parameters": {"table_type": "ICEBERG", "metadata_location": version.url},
                        "StorageDescriptor": {
                            "Location": version.metadata.location().trim_end_matches('/'),
                            "Columns": glue::columns(version.metadata.current_schema()),
                        },
                    },
                });
                if let Some(catalog) = warehouse {
                    body["CatalogId"] = catalog.clone().into();
                }
                let headers = [
                    (CONTENT_TYPE, "application/x-amz-json-1.1"),
                    ("x-amz-target", "AWSGlue.CreateTable"),
                ];
                self.send(Method::POST, &format!("{endpoint}/"), &headers, Some(&body))
                    .await?
            }
            None => {
                let body = json!({"name": self.table, "metadata-location": version.url});
                let url = format!(
                    "{}register",
                    self.tables.strip_suffix("tables").unwrap_or_default()
                );
                self.send(Method::POST, &url, JSON, Some(&body)).await?
            }
        };
        self.accept(reply).map(drop)
    }

    fn table_url(&self) -> String {
        format!("{}/{}", self.tables, escape(&self.table))
    }

    fn version_in(&self, reply: Reply) -> Result<Version> {
        let mut json = self.accept(reply)?;
        let url =
            (json["metadata-location"].as_str()).map_or_else(|| self.table_url(), str::to_owned);
        let version = Version::parse(
            url,
            json.get_mut("metadata")
                .map(Value::take)
                .unwrap_or_default(),
        )?;
        let bucket = version.metadata.location().split('/').nth(2);
        match bucket.is_some_and(|it| it.ends_with("--table-s3")) {
            true => Err(table_buckets()),
            false => Ok(version),
        }
    }

    /// Sends a request that may be repeated, until the catalog serves it or the patience ends.
    async fn insist(&self, method: Method, url: &str, body: Option<&Value>) -> Result<Reply> {
        let mut patience = Patience::new(self.patience);
        loop {
            match self.send(method.clone(), url, JSON, body).await {
                Err(error) if error.kind() == ErrorKind::Outage => patience.after(error).await?,
                reply => return reply,
            }
        }
    }

    async fn send(
        &self,
        method: Method,
        url: &str,
        headers: &[(&str, &str)],
        body: Option<&Value>,
    ) -> Result<Reply> {
        let mut request = Request::builder().method(method).uri(url);
        for &(name, value) in headers {
            request = request.header(name, value);
        }
        if let Some(Authorization::Token(token)) = &self.address.authorization {
            request = request.header(header::AUTHORIZATION, format!("Bearer {token}"));
        }
        let request = request.body(body.map(Value::to_string).unwrap_or_default());
        let request = request.map_err(|it| self.error(ErrorKind::Usage, it))?;
        let call =
            tokio::time::timeout(self.patience.max(LEAST_TIMEOUT), self.caller.call(request));
        let response = (call.await)
            .map_err(|_| self.error(ErrorKind::Outage, "it did not answer in time"))??;
        let reply = Reply {
            status: response.status(),
            json: serde_json::from_slice(response.body()).unwrap_or_default(),
        };
        match reply.status.as_u16() {
            408 | 429 | 500.. => Err(self.error(ErrorKind::Outage, reply.complaint())),
            400 if glue::is_passing(&reply.json) => {
                Err(self.error(ErrorKind::Outage, reply.complaint()))
            }
            _ => Ok(reply),
        }
    }

    fn accept(&self, reply: Reply) -> Result<Value> {
        let advice = match reply.status.as_u16() {
            200..300 => return Ok(reply.json),
            401 | 403 => "; check SKYSORT_CATALOG_TOKEN, or --sigv4 and the AWS credentials",
            _ => "",
        };
        Err(self.error(ErrorKind::Setup, reply.complaint() + advice))
    }

    fn error(&self, kind: ErrorKind, cause: impl std::fmt::Display) -> Error {
        kind.error(format!("the catalog {}: {cause}", self.address.url))
    }
}

impl Reply {
    fn complaint(&self) -> String {
        let message = [
            &self.json["error"]["message"],
            &self.json["message"],
            &self.json["Message"],
        ];
        let message = message.into_iter().find_map(Value::as_str);
        message.map_or_else(
            || self.status.to_string(),
            |it| format!("{}: {it}", self.status),
        )
    }
}

/// `url` without any user and password. No request sends them, and no message may.
pub fn without_user(url: &str) -> String {
    let start = url.find("://").map_or(0, |it| it + "://".len());
    let (scheme, rest) = url.split_at(start);
    // A password may have a slash, but then what stands before that is no host and port.
    let is_host = |it: &str| {
        it.rsplit_once(':')
            .is_none_or(|(_, port)| port.parse::<u16>().is_ok() || port.ends_with(']'))
    };
    let end = rest
        .find('/')
        .filter(|&it| rest[..it].contains('@') || is_host(&rest[..it]));
    let host = rest[..end.unwrap_or(rest.len())]
        .rfind('@')
        .map_or(0, |it| it + 1);
    format!("{scheme}{}", &rest[host..])
}

fn table_buckets() -> Error {
    ErrorKind::Usage
        .error("S3 Tables is not supported, since a job must list and delete in its table's bucket")
}
