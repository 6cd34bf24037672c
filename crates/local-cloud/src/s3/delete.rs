//! DeleteObjects, in which each key counts as a write and can fail by itself.

use std::collections::BTreeMap;

use futures::future::join_all;
use s3s::{
    S3ErrorCode,
    dto::{DeleteObjectsInput, DeleteObjectsOutput, DeletedObject, Error},
};

use super::{exchange::Exchange, object_name};
use crate::{
    refusal::{Refusal, Result},
    store::{Access, Condition},
};

const MAX_KEYS: usize = 1000;

pub async fn delete_many(
    exchange: &Exchange,
    input: DeleteObjectsInput,
) -> Result<DeleteObjectsOutput> {
    let DeleteObjectsInput { bucket, delete, .. } = input;
    if !(1..=MAX_KEYS).contains(&delete.objects.len()) {
        return Err(Refusal::new(
            S3ErrorCode::MalformedXML,
            "A bulk delete takes from 1 to 1000 keys.",
        ));
    }
    exchange.note(|record| {
        (record.key, record.keys) = (delete.objects[0].key.clone(), Some(Vec::new()))
    });
    exchange.delay().await;
    exchange.screen("delete", Access::Write)?;
    exchange.shared.buckets.require(&bucket).await?;

    let mut by_partition = BTreeMap::<u64, Vec<String>>::new();
    for object in delete.objects {
        by_partition
            .entry(exchange.shared.limits.partition(&bucket, &object.key))
            .or_default()
            .push(object.key);
    }
    let charges = by_partition
        .iter()
        .map(|(&partition, keys)| exchange.charge(partition, Access::Write, keys.len()));
    let charges = join_all(charges).await;
    if charges.iter().all(Result::is_err) {
        charges[0].clone()?;
    }

    let (mut doomed, mut errors) = (Vec::new(), Vec::new());
    for (keys, charge) in by_partition.into_values().zip(charges) {
        for key in keys {
            let code = match charge {
                Err(_) => "SlowDown",
                Ok(()) if exchange.strikes("failed-delete", exchange.faults.failed_delete) => {
                    "InternalError"
                }
                Ok(()) => {
                    doomed.push(key);
                    continue;
                }
            };
            let message = Some("The key was not deleted. Try again.".to_owned());
            errors.push(Error {
                code: Some(code.to_owned()),
                key: Some(key),
                message,
                version_id: None,
            });
        }
    }
    exchange.note(|record| record.keys = Some(doomed.clone()));
    let names: Vec<_> = doomed.iter().map(|key| object_name(&bucket, key)).collect();
    exchange
        .shared
        .store
        .delete(names, Condition::Always)
        .await?;
    let deleted = doomed.into_iter().map(|key| DeletedObject {
        key: Some(key),
        ..DeletedObject::default()
    });
    let deleted = (delete.quiet != Some(true)).then(|| deleted.collect());
    Ok(DeleteObjectsOutput {
        deleted,
        errors: Some(errors),
        ..DeleteObjectsOutput::default()
    })
}
