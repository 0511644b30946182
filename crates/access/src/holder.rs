//! Ties a request to the stored key that it came with, so that it ends when that key is revoked.

use crate::{Registry, access::Record};
use oncekv_service::{Answer, Request, Response, Service};
use oncekv_types::{Batch, DeleteSpan, Error, NameHash, Permit, Write};
use std::{fmt, pin::Pin, sync::Arc};

#[derive(Clone)]
pub(crate) struct Holder {
    pub key: NameHash,
    pub keys: Arc<Registry<Record>>,
}

impl Holder {
    pub async fn permit(&self) -> Result<Permit, Error> {
        self.keys.permit(self.key).await
    }
}

impl PartialEq for Holder {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl fmt::Debug for Holder {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.key.fmt(f)
    }
}

/// The store as one key's holder may use it.
pub(crate) struct Guarded {
    pub service: Arc<dyn Service>,
    /// `None` for a token of the key that can't be revoked.
    pub holder: Option<Holder>,
    pub tenant: Option<NameHash>,
}

impl Service for Guarded {
    fn call(&self, request: Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        let (service, holder, tenant) = (self.service.clone(), self.holder.clone(), self.tenant);
        Box::pin(async move {
            if matches!(request, Request::CloseScan(_)) {
                return service.call(request).await;
            }
            let permit = match &holder {
                Some(holder) => Some(Permit { tenant, ..holder.permit().await? }),
                None => tenant.map(Permit::irrevocable),
            };
            // This node may be paused at any point. So a write's leader checks again, and so do we after a read.
            let request = match request {
                Request::Write(write) => Request::Write(Write { permit, ..write }),
                Request::DeleteSpan(delete) => Request::DeleteSpan(DeleteSpan { permit, ..delete }),
                Request::Batch(batch) => Request::Batch(Batch { permit, ..*batch }.into()),
                other => other,
            };
            let response = service.call(request).await?;
            if !matches!(response, Response::Written(_) | Response::Batched(_) | Response::Step(_) | Response::Done)
                && let Some(holder) = holder
            {
                holder.permit().await?;
            }
            Ok(response)
        })
    }
}
