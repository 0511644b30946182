//! Deletes a prefix. The cluster finds the keys, so none of them travels.

use crate::{Client, Error, clock::Doubt, transport::Call, write::new_idempotency_key};
use http::{HeaderValue, Method};
use oncekv_api::{IDEMPOTENCY_KEY, PrefixDeleted, encode};

/// Deletes many keys in order, some thousands at a time. `await` it for their number, or [`Deletion::step`] through it.
///
/// A key that is written meanwhile stays only if the deletion has passed it. No retry goes over the same keys again.
/// If it is awaited, and fails after some keys have gone, the error is [`Error::OutcomeUnknown`].
#[must_use = "nothing is deleted until it is awaited"]
pub struct Deletion {
    client: Client,
    prefix: String,
    query: String,
    end: Option<String>,
    idempotency_key: HeaderValue,
    cursor: Option<String>,
    is_done: bool,
    /// Of the step at `cursor`.
    doubt: Option<Doubt>,
}

impl Client {
    /// Deletes the keys that begin with `prefix`, which may not be empty.
    pub fn delete_prefix(&self, prefix: &str) -> Deletion {
        self.deletion(prefix, format!("prefix={}", encode(prefix)))
    }

    /// Deletes every key.
    pub fn delete_all(&self) -> Deletion {
        self.deletion("", "all=true".into())
    }

    fn deletion(&self, prefix: &str, query: String) -> Deletion {
        let idempotency_key = new_idempotency_key().try_into().expect("it is only digits");
        Deletion {
            client: self.clone(),
            prefix: prefix.into(),
            query,
            end: None,
            idempotency_key,
            cursor: None,
            is_done: false,
            doubt: None,
        }
    }
}

impl Deletion {
    /// Only the keys before this one, which may not be empty.
    pub fn end(self, end: &str) -> Self {
        Self { end: Some(end.into()), ..self }
    }

    /// Works for about a second, and gives the number of keys that went, or `None` once none is left. After an error,
    /// it may be called again; after [`Error::OutcomeUnknown`], for four minutes.
    pub async fn step(&mut self) -> Result<Option<u64>, Error> {
        if self.is_done {
            return Ok(None);
        }
        let end = match self.end.as_deref() {
            Some("") => return Err(Error::invalid("the end of a deletion may not be empty")),
            Some(end) => format!("&end={}", encode(end)),
            None => String::new(),
        };
        let cursor = self.cursor.as_ref().map(|cursor| format!("&cursor={}", encode(cursor))).unwrap_or_default();
        let path = format!("/v1/delete-prefix?{}{end}{cursor}", self.query);
        let mut call = Call { key: Some(self.prefix.clone()), repeatable: true, ..Call::new(Method::POST, path) };
        call.headers.insert(IDEMPOTENCY_KEY, self.idempotency_key.clone());
        let answer = self.client.0.fetch_again(&call, &mut self.doubt).await?;
        let PrefixDeleted { deleted, done, cursor } = serde_json::from_slice(answer.body()).map_err(Error::protocol)?;
        (self.is_done, self.cursor, self.doubt) = (done, cursor, None);
        Ok(Some(deleted))
    }
}

impl IntoFuture for Deletion {
    type Output = Result<u64, Error>;
    type IntoFuture = std::pin::Pin<Box<dyn Future<Output = Self::Output> + Send>>;

    fn into_future(mut self) -> Self::IntoFuture {
        Box::pin(async move {
            let mut total = 0;
            loop {
                match self.step().await {
                    Ok(Some(deleted)) => total += deleted,
                    Ok(None) => return Ok(total),
                    // Any other error would say that nothing is gone.
                    Err(error) if total > 0 => {
                        return Err(Error::OutcomeUnknown(format!("{total} keys were deleted, and then: {error}")));
                    }
                    Err(error) => return Err(error),
                }
            }
        })
    }
}
