"""What scenarios are made of: processes, disks, clients, and the record that they write."""
