//! Cuts a migration short at each step. The command's tests check that the result serves every key.

use super::*;
use crate::{files::real, folder::Folder};
use bytes::Bytes;
use oncekv_index::Index;
use std::collections::BTreeMap;
use tempfile::TempDir;

/// A folder that release 0.1.0 left when it was killed.
struct Sample {
    config: Config,
    _root: TempDir,
}

impl Sample {
    fn new() -> Self {
        let (root, archive) = (TempDir::new().unwrap(), include_bytes!("../../../cli/tests/formats/1.tar.gz"));
        tar::Archive::new(flate2::read::GzDecoder::new(&archive[..])).unpack(root.path()).unwrap();
        let identity = folder::identity_file(&root.path().join("n1"));
        // Each copy gets a witness of its own.
        let mut bytes = identity.read().unwrap().unwrap();
        let old::Identity { cluster, name, .. } = old::decode(&bytes).unwrap();
        let disk_at = 3 + cluster.len() + name.len();
        bytes[disk_at..][..8].copy_from_slice(&(rand::random::<u64>() | 0x8080_8080_8080_8080).to_le_bytes());
        identity.write(&bytes).unwrap();
        Self { config: Config::new(&name, &cluster, root.path().join("n1")), _root: root }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.config.dir.join(name)
    }

    /// Up to the commit.
    fn prepare(&self) -> (Migration, Converted) {
        let migration = Migration::begin(&self.config).unwrap().unwrap();
        let converted = migration.build_index().unwrap();
        (migration, converted)
    }

    fn commit(&self) {
        let (migration, converted) = self.prepare();
        migration.commit(&converted).unwrap();
    }

    fn files(&self, folder: &str) -> BTreeMap<String, Vec<u8>> {
        let files = fs::read_dir(self.path(folder)).unwrap().map(Result::unwrap).filter(|file| file.path().is_file());
        files.map(|file| (file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap())).collect()
    }

    async fn finish(&self) -> Vec<(Bytes, Bytes)> {
        run(&self.config, None).await.unwrap();
        assert_eq!(
            Folder::visit(&self.config.dir).unwrap().formats(),
            Formats { required: Format(7), ..Formats::at(Format(2)) }
        );
        assert!(folder::identity_file(&self.config.dir).is_settled());
        let tables = Index::read_only(real(), &self.path(INDEX), 1 << 20).unwrap();
        tables.range(&[], &[0xff]).map(Result::unwrap).collect()
    }
}

impl Drop for Sample {
    fn drop(&mut self) {
        let old = || old::decode::<old::Identity>(&folder::identity_file(&self.config.dir).read().ok()??).ok();
        let disk =
            Folder::visit(&self.config.dir).map(|folder| folder.identity.disk.0).ok().or_else(|| Some(old()?.disk));
        disk.map(|disk| fs::remove_file(format!("/dev/shm/oncekv-{disk:032x}")));
    }
}

#[tokio::test]
async fn it_writes_nothing_but_the_index_the_identity_and_the_mark() {
    let sample = Sample::new();
    let others = || {
        Vec::from_iter(
            sample.files("").into_iter().filter(|(name, _)| !name.starts_with("identity") && name != "raised"),
        )
    };
    let before = others();
    sample.finish().await;
    assert!(has_raised_mark(&sample.config.dir).unwrap());
    assert!(others() == before && before.iter().any(|(name, _)| name.ends_with(".sorted")));
    let report = crate::inspect(&sample.config.dir, &[], drop).unwrap().found;
    assert!(report.keys > 1000 && report.faults == 0, "{report:?}");
}

#[tokio::test]
async fn wherever_it_is_cut_short_the_next_start_ends_the_same() {
    let crashes: [fn(&Sample); 6] = [
        |sample| {
            drop(sample.prepare());
            fs::write(sample.path("index-2/manifest.a"), "torn").unwrap();
            fs::remove_file(sample.path("index-2/manifest.b")).unwrap();
        },
        |sample| {
            drop(sample.prepare());
            fs::write(sample.path("identity.a"), "torn").unwrap();
        },
        |sample| {
            let old = fs::read(sample.path("identity.b")).unwrap();
            sample.commit();
            fs::write(sample.path("identity.b"), old).unwrap();
        },
        Sample::commit,
        |sample| {
            sample.commit();
            fs::remove_file(sample.path("index/manifest.a")).unwrap();
        },
        |sample| {
            sample.commit();
            fs::remove_dir_all(sample.path(INDEX)).unwrap();
        },
    ];
    let whole = Sample::new().finish().await;
    for (step, crash) in crashes.into_iter().enumerate() {
        let sample = Sample::new();
        crash(&sample);
        assert!(sample.finish().await == whole, "crash {step} changed the result");
    }
}

#[tokio::test]
async fn a_damaged_index_or_another_node_s_folder_is_refused_and_left_alone() {
    let sample = Sample::new();
    let (name, mut table) = sample.files(INDEX).into_iter().find(|(name, _)| name.ends_with(".table")).unwrap();
    table[40] ^= 1;
    fs::write(sample.path(INDEX).join(name), table).unwrap();
    let before = (sample.files(""), sample.files(INDEX));
    let stranger = Config { name: "n2".into(), ..sample.config.clone() };
    for (config, words) in [(&sample.config, "a block is damaged"), (&stranger, "belongs to node")] {
        let error = format!("{:#}", run(config, None).await.unwrap_err());
        assert!(error.contains(words), "{error}");
        assert!((sample.files(""), sample.files(INDEX)) == before && !is_half_converted(&sample.config.dir));
    }
}

#[tokio::test]
async fn a_peer_that_takes_the_connection_and_stays_silent_may_still_run_the_old_release() {
    let (sample, silent) = (Sample::new(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let config = Config { join: vec![silent.local_addr().unwrap().into()], ..sample.config.clone() };
    let before = sample.files("");
    let error = format!("{:#}", run(&config, None).await.unwrap_err());
    assert!(error.contains("left in format 1") && error.contains("Stop every node"), "{error}");
    assert!(sample.files("") == before);
}
