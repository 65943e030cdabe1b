# Prometheus rules. A bank deletes the group aloof-consortium, and the consortium aloof-bank.
# A process that is down reports nothing, so an absent metric raises an alert too.
groups:
  # At a bank.
  - name: aloof-bank
    rules:
      - alert: AloofBankDown
        expr: (max(aloof_bank_ready) or vector(0)) == 0
        for: 1m
        annotations:
          summary: The bank can't load or run, or none of its gateways answers.
      - alert: AloofBankAtRisk
        expr: (max(aloof_bank_survivable) or vector(0)) == 0
        for: 5m
        annotations:
          summary: One more lost machine would stop the bank.
      - alert: AloofBankAway
        expr: (max(aloof_bank_linked) or vector(0)) == 0
        for: 1m
        annotations:
          summary: The bank has no link to the coordinators, so runs wait for it.
      - alert: AloofDisclosuresSurge
        # The highest gateway counts, since a new or emptied one starts from 0. The margin is for a
        # quiet bank, and the last line for a first night.
        expr: >
          delta(max(aloof_bank_disclosed_records_total)[1d:5m])
          > 3 * (delta(max(aloof_bank_disclosed_records_total)[7d:5m] offset 1d) / 7 or vector(0)) + 1500
          and max(aloof_bank_disclosed_records_total offset 1d) > 0
        for: 15m
        annotations:
          summary: Far more new records have left the bank in a day than usual.
  # At the consortium.
  - name: aloof-consortium
    rules:
      - alert: AloofNoCoordinatorLeads
        expr: absent(aloof_bank_reachable)
        for: 1m
        annotations:
          summary: No coordinator leads, so nothing can run.
      - alert: AloofBankUnreachable
        expr: max by (bank) (aloof_bank_reachable) == 0
        for: 5m
        annotations:
          summary: "{{ $labels.bank }} has no link."
      - alert: AloofLedgerHeld
        expr: max(aloof_ledger_held) == 1
        for: 1h
        annotations:
          summary: The ledger was restored, and no night runs until aloof schedule --resume.
  # At every site.
  - name: aloof
    rules:
      - alert: AloofProcessGone
        # If this Prometheus scrapes other programs too, name your job here.
        expr: up == 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} doesn't answer."
      - alert: AloofMemberNotVoting
        expr: aloof_raft_voting == 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} runs but doesn't vote, so its group has no member to spare."
      - alert: AloofNightFailed
        expr: max(aloof_questions_failed) > 0
        for: 5m
        annotations:
          summary: The last run of a standing question ended without a list.
      - alert: AloofNoList
        # A day, and half a day for waiting for feeds and for the run's deadline.
        expr: time() - (max(aloof_list_timestamp_seconds) or vector(0)) > 36 * 3600
        for: 5m
        annotations:
          summary: Last night gave no list.
      - alert: AloofBackupOld
        expr: time() - max(aloof_backup_timestamp_seconds) > 36 * 3600
        for: 5m
        annotations:
          summary: This site has had no backup since the night before last.
      - alert: AloofBankBehind
        expr: max(aloof_banks_behind) > 0
        annotations:
          summary: A bank has lost data, so no run can commit.
      - alert: AloofCertificateExpires
        expr: max by (holder, use) (aloof_certificate_valid_until_timestamp_seconds) - time() < 30 * 86400
        for: 5m
        annotations:
          summary: "Renew the certificate of {{ $labels.holder }}."
