//! A small Iceberg REST catalog. It keeps its tables' metadata in memory, and writes none to the store.
//!
//! Each bucket's name is a warehouse, and every namespace exists.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response, StatusCode, header};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use iceberg::spec::{
    FormatVersion, Schema, SortOrder, TableMetadata, TableMetadataBuilder, UnboundPartitionSpec,
};
use iceberg::{TableRequirement, TableUpdate};
use percent_encoding::percent_decode_str;
use s3s::Body;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::clients::HangUp;
use crate::credentials::Secret;

/// What its paths start with. No bucket can have this name.
pub const ROOT: &str = "/_catalog/v1/";
/// What its bearer token is derived for.
pub const TOKEN: &str = "catalog";
const DEFAULT_WAREHOUSE: &str = "lake";
const MOST_BODY_BYTES: usize = 16 << 20;
/// How long a request that has timed out may still take effect.
const MOST_DELAY: Duration = Duration::from_millis(300);

type Answer = Result<Value, (StatusCode, String)>;

pub struct Catalog {
    secret: Secret,
    /// The share of requests that meet a fault.
    faults: f64,
    /// Each table's number of commits and metadata, by its warehouse, namespace and name.
    tables: Mutex<BTreeMap<[String; 3], (u64, TableMetadata)>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Creation {
    name: String,
    location: Option<String>,
    schema: Schema,
    partition_spec: Option<UnboundPartitionSpec>,
    write_order: Option<SortOrder>,
    #[serde(default)]
    properties: HashMap<String, String>,
}

#[derive(Deserialize)]
struct Commit {
    requirements: Vec<TableRequirement>,
    updates: Vec<TableUpdate>,
}

impl Catalog {
    pub fn new(secret: Secret, faults: f64) -> Self {
        Self {
            secret,
            faults,
            tables: Mutex::default(),
        }
    }

    pub async fn handle(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Result<Response<Body>, HangUp> {
        let (head, body) = request.into_parts();
        let body = Limited::new(body, MOST_BODY_BYTES).collect().await;
        let request = Request::from_parts(head, body.map_err(|_| HangUp)?.to_bytes());
        let fault = |status| Err((status, "an injected fault".to_owned()));
        let answer = match rand::random_bool(self.faults).then(|| rand::random_range(0..4)) {
            None => self.answer(&request),
            Some(0) => fault(StatusCode::SERVICE_UNAVAILABLE),
            Some(1) => self
                .answer(&request)
                .and(fault(StatusCode::INTERNAL_SERVER_ERROR)),
            Some(2) => {
                _ = self.answer(&request);
                return Err(HangUp);
            }
            Some(_) => {
                tokio::spawn(async move {
                    tokio::time::sleep(MOST_DELAY.mul_f64(rand::random())).await;
                    self.answer(&request)
                });
                fault(StatusCode::GATEWAY_TIMEOUT)
            }
        };
        let (status, json) = match answer {
            Ok(json) => (StatusCode::OK, json),
            Err((status, message)) => {
                let kind = if status == StatusCode::NOT_FOUND {
                    "NoSuchTableException"
                } else {
                    "RESTException"
                };
                (
                    status,
                    json!({"error": {"message": message, "type": kind, "code": status.as_u16()}}),
                )
            }
        };
        let response = Response::builder()
            .status(status)
            .header(header::CONTENT_TYPE, "application/json");
        response.body(json.to_string().into()).map_err(|_| HangUp)
    }

    fn answer(&self, request: &Request<Bytes>) -> Answer {
        let bearer = format!("Bearer {}", self.secret.derive(TOKEN));
        let has_token = request
            .headers()
            .get(header::AUTHORIZATION)
            .is_some_and(|it| *it == bearer);
        if !has_token && !self.secret.has_signed(request) {
            return Err((
                StatusCode::UNAUTHORIZED,
                "the request has no valid token or signature".to_owned(),
            ));
        }
        let names = request.uri().path()[ROOT.len()..].split('/');
        let names = Vec::from_iter(names.map(|it| percent_decode_str(it).decode_utf8_lossy()));
        match (
            request.method().as_str(),
            &Vec::from_iter(names.iter().map(|it| &**it))[..],
        ) {
            ("GET", ["config"]) => {
                let asked = request
                    .uri()
                    .query()
                    .and_then(|it| it.strip_prefix("warehouse="));
                Ok(
                    json!({"defaults": {}, "overrides": {"prefix": asked.unwrap_or(DEFAULT_WAREHOUSE)}}),
                )
            }
            ("GET" | "HEAD", [_, "namespaces", namespace]) => {
                Ok(json!({"namespace": [namespace], "properties": {}}))
            }
            ("POST", [warehouse, "namespaces", namespace, "tables"]) => self.create(
                warehouse,
                namespace,
                serde_json::from_slice(request.body()).map_err(invalid)?,
            ),
            (
                method @ ("GET" | "HEAD" | "POST"),
                &[warehouse, "namespaces", namespace, "tables", name],
            ) => {
                let mut tables = self.tables.lock().expect("no holder panics");
                let table = tables.get_mut(&[warehouse, namespace, name].map(str::to_owned));
                let table =
                    table.ok_or((StatusCode::NOT_FOUND, format!("there is no table {name}")))?;
                if method == "POST" {
                    let commit: Commit = serde_json::from_slice(request.body()).map_err(invalid)?;
                    *table = (table.0 + 1, commit.apply(&table.1)?);
                }
                Ok(describe(table))
            }
            _ => Err(invalid(
                "the stand-in's catalog only creates, loads and updates tables",
            )),
        }
    }

    fn create(&self, warehouse: &str, namespace: &str, mut creation: Creation) -> Answer {
        let name = creation.name;
        let format = match creation.properties.remove("format-version").as_deref() {
            Some("1") => FormatVersion::V1,
            Some("3") => FormatVersion::V3,
            _ => FormatVersion::V2,
        };
        let usual = || format!("s3://{warehouse}/{}/{name}", namespace.replace('\x1f', "/"));
        let metadata = TableMetadataBuilder::new(
            creation.schema,
            creation.partition_spec.unwrap_or_default(),
            creation
                .write_order
                .unwrap_or_else(SortOrder::unsorted_order),
            creation.location.unwrap_or_else(usual),
            format,
            creation.properties,
        );
        let metadata = metadata
            .and_then(TableMetadataBuilder::build)
            .map_err(invalid)?
            .metadata;
        let key = [warehouse, namespace, &name].map(str::to_owned);
        let mut tables = self.tables.lock().expect("no holder panics");
        match tables.contains_key(&key) {
            true => Err((StatusCode::CONFLICT, format!("the table {name} exists"))),
            false => Ok(describe(tables.entry(key).or_insert((0, metadata)))),
        }
    }
}

impl Commit {
    fn apply(self, table: &TableMetadata) -> Result<TableMetadata, (StatusCode, String)> {
        for requirement in self.requirements {
            (requirement.check(Some(table)))
                .map_err(|it| (StatusCode::CONFLICT, it.to_string()))?;
        }
        let mut updates = self.updates.into_iter();
        let next = updates.try_fold(table.clone().into_builder(None), |next, it| it.apply(next));
        Ok(next
            .and_then(TableMetadataBuilder::build)
            .map_err(invalid)?
            .metadata)
    }
}

fn describe((commits, metadata): &(u64, TableMetadata)) -> Value {
    let url = format!(
        "{}/metadata/{commits:05}-{}.metadata.json",
        metadata.location(),
        metadata.uuid()
    );
    json!({"metadata-location": url, "metadata": metadata, "config": {}})
}

fn invalid(cause: impl ToString) -> (StatusCode, String) {
    (StatusCode::BAD_REQUEST, cause.to_string())
}
