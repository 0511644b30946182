//! The access keys of a trial that has credentials on.

use crate::{client::Client, cluster::name, trial::Trial};
use anyhow::{Context, Result, ensure};

impl Trial {
    fn client_with_new_key(&mut self) -> Result<Client> {
        let mut access = self.cluster.access.clone();
        access.token = Some(self.until(Client::create_admin_key)?);
        Ok(Client::new(&self.cluster.endpoints(), &access, self.client.record.clone()))
    }

    /// Has the trial use a stored key, which unlike the first admin key depends on the cluster. Gives a client whose
    /// key has been revoked.
    pub fn make_keys(&mut self) -> Result<Client> {
        let revoked = self.client_with_new_key()?;
        let path = format!("/v1/keys/{}", revoked.access.credentials().key());
        self.until(|client| {
            let _ = client.call("DELETE", &path);
            revoked.is_unauthorized().then_some(()).context("the key can't be revoked")
        })?;
        self.client = self.client_with_new_key()?;
        Ok(revoked)
    }

    /// No fault brings a revoked key back, or puts a secret in a log.
    pub fn check_keys(&self, revoked: &Client) -> Result<()> {
        for node in self.cluster.all() {
            ensure!(revoked.at(node).is_unauthorized(), "{} did not answer a revoked key with 401", name(node));
            let log = self.cluster.log(node)?;
            for access in [&self.cluster.access, &self.client.access, &revoked.access] {
                ensure!(!log.contains(access.credentials().secret()), "the log of {} holds a secret", name(node));
            }
        }
        Ok(())
    }
}
