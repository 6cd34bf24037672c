//! The function that runs drivers.

use async_trait::async_trait;
use aws_sdk_lambda::types::InvocationType;
use skysort_core::scheduler::Reply;
use skysort_core::task::Stop;

use super::Caller;
use crate::invoker::Drivers;

pub(super) struct DriverFunction {
    pub name: String,
    pub caller: Caller,
}

#[async_trait]
impl Drivers for DriverFunction {
    async fn call(&self, payload: Vec<u8>) -> Result<Result<Vec<u8>, Reply>, Stop> {
        self.caller.invoke(&self.name, None, None, payload).await
    }

    async fn send(&self, payload: Vec<u8>) -> Result<Result<(), Reply>, Stop> {
        let event = Some(InvocationType::Event);
        let answer = self.caller.invoke(&self.name, None, event, payload).await?;
        Ok(answer.map(drop))
    }
}
