//! For the wrappers of a connection that change only how it is read.

/// Implements `AsyncWrite` for `$wrapper<'_, S>` by passing each call on to its field `stream`.
macro_rules! pass_writes {
    ($wrapper:ident) => {
        const _: () = {
            use std::{
                io::{IoSlice, Result},
                pin::Pin,
                task::{Context, Poll},
            };
            use tokio::io::AsyncWrite;

            impl<S: AsyncWrite + Unpin> AsyncWrite for $wrapper<'_, S> {
                fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<Result<usize>> {
                    self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
                }

                fn poll_write_vectored(
                    mut self: Pin<&mut Self>,
                    cx: &mut Context<'_>,
                    slices: &[IoSlice<'_>],
                ) -> Poll<Result<usize>> {
                    Pin::new(&mut self.stream).poll_write_vectored(cx, slices)
                }

                fn is_write_vectored(&self) -> bool {
                    self.stream.is_write_vectored()
                }

                fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<()>> {
                    Pin::new(&mut self.stream).poll_flush(cx)
                }

                fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<()>> {
                    Pin::new(&mut self.stream).poll_shutdown(cx)
                }
            }
        };
    };
}
pub(crate) use pass_writes;
