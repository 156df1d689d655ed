# A review of endorsements, evacuations and bucket backups
