//! Signed requests, against a server that answers as each test says.

use std::sync::atomic::AtomicU32;
use std::time::{Duration, SystemTime};

use aws_config::{BehaviorVersion, Region};
use aws_credential_types::Credentials;
use aws_credential_types::credential_fn::provide_credentials_fn;
use aws_runtime::static_stability::StaticStabilityCache;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

use super::*;
use crate::END;
use crate::policy::{Op, Policy};

/// A folder whose requests get these statuses and error codes in turn, and the requests' heads.
async fn folder(answers: &[(u16, &str)]) -> (S3, JoinHandle<Vec<String>>) {
    let answer = |(status, code): &(u16, &str)| {
        let body = format!("<Error><Code>{code}</Code><Message>a &amp; b</Message></Error>");
        (*status, "", body)
    };
    serve(answers.iter().map(answer).collect()).await
}

/// Likewise, with the status, further headers and body of each answer.
async fn serve(answers: Vec<(u16, &'static str, String)>) -> (S3, JoinHandle<Vec<String>>) {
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
        for (status, headers, body) in answers {
            let mut socket = BufReader::new(listener.accept().await.unwrap().0);
            let mut head = String::new();
            while socket.read_line(&mut head).await.unwrap() > "\r\n".len() {}
            let length = head
                .lines()
                .find_map(|it| it.strip_prefix("content-length: "));
            let mut request = vec![0; length.map_or(0, |it| it.parse().unwrap())];
            socket.read_exact(&mut request).await.unwrap();
            heads.push(head);
            let answer = format!(
                "HTTP/1.1 {status} -\r\ndate: Mon, 01 Jan 2001 12:00:00 GMT\r\netag: \"1\"\r\n\
                 {headers}connection: close\r\ncontent-length: {}\r\n\r\n{body}",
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

#[tokio::test]
async fn a_write_whose_reply_gives_another_crc_has_not_succeeded() {
    for (header, is_stored) in [
        ("x-amz-checksum-crc32: AAAAAA==\r\n", true),
        ("x-amz-checksum-crc32: AAAAAQ==\r\n", false),
        ("", true),
    ] {
        let (folder, _) = serve(vec![(200, header, String::new())]).await;
        let result = folder.put("a", &Vec::new().into(), &Condition::Any).await;
        assert_eq!(result.is_ok(), is_stored, "{header}");
    }
}

/// A folder whose answers are every proper start of `body`, and then all of it.
async fn cutting(status: u16, body: &str) -> S3 {
    let starts = (1..=body.len()).map(|end| (status, "", body[..end].to_owned()));
    serve(starts.collect()).await.0
}

const OBJECT: &str = "<Key>in/a</Key><Size>1</Size><ETag>e</ETag>";

#[tokio::test]
async fn an_answer_whose_xml_ends_early_is_not_believed() {
    async fn check<T>(status: u16, body: &str, ask: impl AsyncFn(&S3) -> Result<T, Fault>) {
        let folder = cutting(status, body).await;
        for end in 1..=body.len() {
            let is_unanswered = matches!(ask(&folder).await, Err(Fault::Unanswered(_)));
            assert_eq!(is_unanswered, end < body.len(), "{}", &body[..end]);
        }
    }
    let last = "<IsTruncated>false</IsTruncated>";
    let body = format!("<ListBucketResult>{last}<Contents>{OBJECT}</Contents></ListBucketResult>");
    check(200, &body, async |it| {
        it.list(&Query::default(), None).await
    })
    .await;
    let version = format!("<Version>{OBJECT}<VersionId>1</VersionId></Version>");
    let body = format!("<ListVersionsResult>{last}{version}</ListVersionsResult>");
    check(200, &body, async |it| it.versions("", None).await).await;
    let error = "<Error><Key>in/a</Key><Code>InternalError</Code></Error>";
    let body = format!("<DeleteResult>{error}</DeleteResult>");
    check(200, &body, async |it| it.delete(&["a".into()]).await).await;
    let body = "<Error><Code>NoSuchBucket</Code></Error>";
    check(404, body, async |it| it.list(&Query::default(), None).await).await;
    check(404, body, async |it| it.get("a", 0..END, None).await).await;

    let body = "<Error><Code>InternalError</Code></Error>";
    let folder = cutting(200, body).await;
    for _ in body.chars() {
        let result = folder.put("a", &Vec::new().into(), &Condition::Any).await;
        assert!(matches!(result, Err(Fault::Unanswered(_))));
    }
}

#[tokio::test]
async fn a_listing_with_fewer_keys_than_it_counts_is_not_believed() {
    let body = format!(
        "<ListBucketResult><KeyCount>2</KeyCount><IsTruncated>false</IsTruncated>\
         <Contents>{OBJECT}</Contents></ListBucketResult>"
    );
    let (folder, _) = serve(vec![(200, "", body)]).await;
    assert!(folder.list(&Query::default(), None).await.is_err());
}

#[tokio::test]
async fn the_latest_version_of_a_name_is_listed_first_even_if_it_is_a_marker() {
    let body = format!(
        "<ListVersionsResult><IsTruncated>false</IsTruncated>\
         <DeleteMarker><Key>in/a</Key><VersionId>2</VersionId><IsLatest>true</IsLatest></DeleteMarker>\
         <Version>{OBJECT}<VersionId>1</VersionId><IsLatest>false</IsLatest></Version>\
         </ListVersionsResult>"
    );
    let (folder, _) = serve(vec![(200, "", body)]).await;
    let (versions, _) = folder.versions("", None).await.unwrap();
    assert!(versions.into_iter().flat_map(|it| it.id).eq(["2", "1"]));
}

#[tokio::test]
async fn a_store_that_ignores_if_match_does_not_pass_off_another_object() {
    let (folder, _) = serve(vec![(200, "", "bytes".to_owned()); 3]).await;
    let get = async |etag| folder.get("a", 0..END, Some(etag)).await;
    assert!(get("\"1\"").await.is_ok() && get("1").await.is_ok());
    assert!(matches!(get("\"2\"").await, Err(Fault::Condition)));
}

#[tokio::test]
async fn a_sha_counts_as_a_checksum_although_the_store_names_no_type() {
    let answer = (200, "x-amz-checksum-sha256: AQID\r\n", String::new());
    let (folder, _) = serve(vec![answer; 2]).await;
    let download = folder.get("a", 0..END, Some("\"1\"")).await.ok().unwrap();
    assert!(download.other_checksum);
    assert!(folder.head("a").await.unwrap().other_checksum);
}

#[tokio::test]
async fn a_key_that_can_never_be_deleted_is_refused_with_the_stores_reason() {
    let error = "<Key>in/a</Key><Code>InvalidRequest</Code><Message>WORM protected</Message>";
    let body = format!("<DeleteResult><Error>{error}</Error></DeleteResult>");
    let (folder, _) = serve(vec![(200, "", body)]).await;
    let result = folder.delete(&["a".into()]).await;
    assert!(matches!(result, Err(Fault::Refused(text)) if text.contains("WORM")));
}

#[tokio::test]
async fn an_error_inside_a_200_does_not_pass_for_a_completion() {
    let error = |code| format!("<Error><Code>{code}</Code><ETag>e</ETag></Error>");
    let answers = ["InvalidPart", "InternalError"].map(|code| (200, "", error(code)));
    let (folder, _) = serve(answers.into()).await;
    let payload = Vec::new().into();
    let complete = || folder.complete_upload("a", "id", &[], &payload, &Condition::Absent);
    assert!(matches!(complete().await, Err(Fault::Missing)));
    assert!(matches!(complete().await, Err(Fault::Unanswered(_))));
}

#[tokio::test]
async fn a_throttled_key_service_is_a_busy_store() {
    let answers = [
        (400, "ThrottlingException"),
        (400, "KMS.ThrottlingException"),
    ];
    let (folder, _) = folder(&answers).await;
    for _ in answers {
        let answer = folder.get("a", 0..END, None).await;
        assert!(matches!(answer, Err(Fault::Throttled)));
    }
}

#[tokio::test]
async fn a_try_that_is_dropped_is_billed_only_if_it_had_a_connection() {
    let policy = Policy::new(Duration::ZERO, Box::new(drop), 0);
    let counts = || [policy.meter.usage().requests, policy.meter.committed()].map(|it| it.get);

    let (s3, _) = folder(&[(404, "NoSuchKey"); 2]).await;
    let _ = policy.counted(Op::Get, s3.head("a")).await;
    // No connection is made without a turn of the runtime.
    let mut unsent = Box::pin(policy.counted(Op::Get, s3.head("a")));
    assert!(futures::poll!(&mut unsent).is_pending());
    assert_eq!(counts(), [1, 2]);
    drop(unsent);
    assert_eq!(counts(), [1, 1]);

    let (s3, served) = folder(&[(404, "NoSuchKey")]).await;
    tokio::select! {
        biased;
        _ = served => {}
        _ = policy.counted(Op::Get, s3.head("a")) => panic!("it was to be dropped unanswered"),
    }
    assert_eq!(counts(), [2, 2]);
}
