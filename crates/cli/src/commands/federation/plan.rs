//! A maintainer's files: the published federation file, and beside it the versions planned after it.
//!
//! Version 1 is edited in place until it is fully signed. From then on hubs may run with it, so the
//! file changes only to a version that hubs have applied.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use zoweave_protocol::federation::{FederationChange, FederationError, FederationFile};
use zoweave_protocol::{Federation, SigningKey};
use zoweave_runtime::files;

#[derive(Serialize)]
pub struct Plan {
    #[serde(skip)]
    pub path: PathBuf,
    #[serde(flatten)]
    pub base: FederationFile,
    /// Consecutive, structurally valid successors of `base`.
    pub planned_versions: Vec<FederationFile>,
}

/// Another maintainer's signed copy.
#[derive(Deserialize)]
#[serde(untagged)]
enum SignedCopy {
    Plan(Vec<FederationFile>),
    FirstVersion(FederationFile),
}

impl Plan {
    pub fn load(path: &Path) -> Result<Self> {
        let mut plan = Self::read_files(path)?;
        plan.set_base(plan.base.clone())?;
        Ok(plan)
    }

    /// The planned versions are unchecked until [`Self::set_base`] is called.
    pub fn read_files(path: &Path) -> Result<Self> {
        let base = FederationFile::from_json(&files::read_text(path)?)
            .with_context(|| path.display().to_string())?;
        let mut plan = Self { path: path.to_owned(), base, planned_versions: Vec::new() };
        let plan_path = plan.plan_path();
        if plan_path.exists() {
            plan.planned_versions = serde_json::from_str(&files::read_text(&plan_path)?)
                .with_context(|| {
                    format!("{} is not a list of planned versions", plan_path.display())
                })?;
        }
        Ok(plan)
    }

    /// Loads the files, and saves them again if `edit_plan` succeeds.
    pub fn edit(path: &Path, edit_plan: impl FnOnce(&mut Self) -> Result<()>) -> Result<Self> {
        let mut plan = Self::load(path)?;
        edit_plan(&mut plan)?;
        plan.save()?;
        Ok(plan)
    }

    /// Writes the base first. After a crash in between, `load` drops the versions that it includes.
    pub fn save(&self) -> Result<()> {
        files::replace_file(&self.path, &self.base.to_json())?;
        let plan_path = self.plan_path();
        if !self.planned_versions.is_empty() {
            files::replace_file(
                &plan_path,
                &(serde_json::to_string_pretty(&self.planned_versions)? + "\n"),
            )?;
        } else if plan_path.exists() {
            std::fs::remove_file(&plan_path).map_err(files::add_context("remove", &plan_path))?;
        }
        Ok(())
    }

    pub fn plan_path(&self) -> PathBuf {
        self.path.with_extension("plan.json")
    }

    /// Pairs each planned version with the one before it.
    pub fn list_steps(&self) -> impl Iterator<Item = (&FederationFile, &FederationFile)> {
        std::iter::once(&self.base).chain(&self.planned_versions).zip(&self.planned_versions)
    }

    /// Replaces the base, and drops the planned versions up to it.
    pub fn set_base(&mut self, base: FederationFile) -> Result<()> {
        let digest = base.compute_digest();
        if let Some(index) =
            self.planned_versions.iter().position(|file| file.compute_digest() == digest)
        {
            self.planned_versions.drain(..=index);
        }
        self.base = base;
        if let Some(first) = self.planned_versions.first() {
            ensure!(
                first.version.saturating_sub(self.base.version) <= 1,
                "{} has version {}, but the plan starts at version {}; update the file with `zoweave federation fetch`",
                self.path.display(),
                self.base.version,
                first.version
            );
        }
        self.list_steps()
            .try_for_each(|(previous, next)| next.validate_succession(previous))
            .with_context(|| {
                format!(
                    "{} does not continue version {}; delete it and plan the change again",
                    self.plan_path().display(),
                    self.base.version
                )
            })
    }

    pub fn add_change(&mut self, change: FederationChange) -> Result<()> {
        if !self.is_founding() {
            let latest = self.planned_versions.last().unwrap_or(&self.base);
            self.planned_versions.extend(latest.plan_change(change, SystemTime::now().into())?);
            return Ok(());
        }
        match change {
            FederationChange::AddHubs(descriptors) => self.base.add_founding_hubs(descriptors),
            FederationChange::SetLocation { hub, location } => {
                self.base.set_founding_location(&hub, location)?
            }
            FederationChange::SetArea { hubs, area } => {
                self.base.set_area(&hubs, &area)?;
                self.base.assign_founding_cosigners()
            }
            FederationChange::SetSize { hub, size } => {
                self.base.set_size(&hub, size)?;
                self.base.assign_founding_cosigners()
            }
            FederationChange::ReassignCosigners => self.base.assign_founding_cosigners(),
            FederationChange::SetMaintainers(maintainers) => self.base.maintainers = maintainers,
            _ => bail!(
                "{} is not signed yet; create it again with the intended hubs",
                self.path.display()
            ),
        }
        self.base.signatures.clear();
        match Federation::new(self.base.clone()) {
            Ok(_)
            | Err(FederationError::TooFewHubs { .. } | FederationError::TooFewSignatures { .. }) => {
                Ok(())
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Signs each version in which, or just before which, `key` is a maintainer's.
    pub fn sign_versions(&mut self, key: &SigningKey) -> Result<()> {
        match Federation::new(self.base.clone()) {
            Ok(_) | Err(FederationError::TooFewSignatures { .. }) => {}
            Err(error) => return Err(error.into()),
        }
        let is_maintainer =
            |file: &FederationFile| file.maintainers.keys.contains(&key.public_key());
        let (mut was_maintainer, mut has_signed) = (is_maintainer(&self.base), false);
        for file in self.get_signable_versions() {
            if std::mem::replace(&mut was_maintainer, is_maintainer(file)) || is_maintainer(file) {
                file.sign(key);
                has_signed = true;
            }
        }
        ensure!(
            has_signed,
            "{} is not a maintainer key of {}",
            key.public_key(),
            self.path.display()
        );
        Ok(())
    }

    pub fn merge_signatures(&mut self, copy_path: &Path) -> Result<()> {
        let copies = match serde_json::from_str(&files::read_text(copy_path)?) {
            Ok(SignedCopy::Plan(files)) => files,
            Ok(SignedCopy::FirstVersion(file)) => vec![file],
            Err(_) => bail!("{} is neither a plan nor a federation file", copy_path.display()),
        };
        for copy in copies {
            let mut files = self.get_signable_versions().iter_mut();
            let Some(file) = files.find(|file| file.compute_digest() == copy.compute_digest())
            else {
                bail!(
                    "version {} in {} differs from the one planned here",
                    copy.version,
                    copy_path.display()
                );
            };
            for (key, signature) in copy.signatures {
                file.signatures.entry(key).or_insert(signature);
            }
        }
        Ok(())
    }

    fn is_founding(&self) -> bool {
        self.base.version == 1 && self.base.verify_signatures(&self.base.maintainers).is_err()
    }

    fn get_signable_versions(&mut self) -> &mut [FederationFile] {
        match self.planned_versions.as_mut_slice() {
            [] => std::slice::from_mut(&mut self.base),
            versions => versions,
        }
    }
}
