//! Signed requests, against a server that answers as each test says.

use std::sync::atomic::AtomicU32;
use std::time::{Duration, SystemTime};

use aws_config::{BehaviorVersion, Region};
use aws_credential_types::Credentials;
use aws_credential_types::credential_fn::provide_credentials_fn;
use aws_runtime::static_stability::StaticStabilityCache;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

use super::*;
use crate::store::END;

/// A folder whose requests get these statuses and error codes in turn, and the requests' heads.
async fn folder(answers: &'static [(u16, &str)]) -> (S3, JoinHandle<Vec<String>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let loads = Arc::new(AtomicU32::new(0));
    let credentials = provide_credentials_fn(move || {
        let key = format!("KEY{}", loads.fetch_add(1, Relaxed));
        let expiry = SystemTime::now() + Duration::from_secs(3600);
        async move {
            Ok(Credentials::new(
                key,
                "secret",
                Some("token".into()),
                Some(expiry),
                "test",
            ))
        }
    });
    let config = aws_config::defaults(BehaviorVersion::latest())
        .http_client(crate::http::Client::http1(None, Tuning::default()))
        .endpoint_url(format!("http://{}", listener.local_addr().unwrap()))
        .region(Region::new("eu-west-1"))
        .credentials_provider(credentials)
        .identity_cache(StaticStabilityCache::builder().build());
    let service = Service::new(&config.load().await, Tuning::default());
    let heads = tokio::spawn(async move {
        let mut heads = Vec::new();
        for (status, code) in answers {
            let mut socket = BufReader::new(listener.accept().await.unwrap().0);
            let mut head = String::new();
            while socket.read_line(&mut head).await.unwrap() > "\r\n".len() {}
            heads.push(head);
            let body = format!("<Error><Code>{code}</Code><Message>a &amp; b</Message></Error>");
            let answer = format!(
                "HTTP/1.1 {status} -\r\ndate: Mon, 01 Jan 2001 12:00:00 GMT\r\netag: \"1\"\r\n\
                 connection: close\r\ncontent-length: {}\r\n\r\n{body}",
                body.len()
            );
            socket.write_all(answer.as_bytes()).await.unwrap();
        }
        heads
    });
    (service.folder("bucket".into(), "in/".into()), heads)
}

#[tokio::test]
async fn a_try_is_signed_with_what_earlier_refusals_have_shown() {
    let answers = &[
        (403, "RequestTimeTooSkewed"),
        (400, "ExpiredToken"),
        (400, "Odd"),
    ];
    let (folder, heads) = folder(answers).await;
    let get = async || folder.get("a b+é/../c", 0..END, None).await.err().unwrap();
    assert!(matches!(get().await, Fault::Doubtful(_)));
    assert!(matches!(get().await, Fault::Doubtful(_)));
    assert!(matches!(get().await, Fault::Refused(text) if text == "400 Odd a & b"));

    let heads = heads.await.unwrap();
    assert!(heads[0].starts_with("GET /bucket/in/a%20b%2B%C3%A9/../c HTTP"));
    assert!(heads[0].contains("x-amz-security-token: token"));
    assert!(
        heads[1].contains("=KEY0/20010101/eu-west-1/s3/"),
        "{heads:?}"
    );
    assert!(
        heads[2].contains("=KEY1/20010101/eu-west-1/s3/"),
        "{heads:?}"
    );
}

#[tokio::test]
async fn a_write_that_is_answered_with_200_and_an_error_has_not_succeeded() {
    let (folder, _) = folder(&[(200, "InternalError")]).await;
    let result = folder.put("a", &Vec::new().into(), &Condition::Any).await;
    assert!(matches!(result, Err(Fault::Unanswered(_))));
}
